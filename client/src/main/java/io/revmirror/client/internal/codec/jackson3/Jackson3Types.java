package io.revmirror.client.internal.codec.jackson3;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.revmirror.client.internal.codec.decoder.TypeDescription;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.introspect.ClassIntrospector;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.util.NameTransformer;

/** Describes how a Jackson 3 mapper reads types. */
record Jackson3Types(DeserializationConfig config) {
  TypeDescription describeType(JavaType type) {
    Class<?> rawClass = type.getRawClass();
    if (type.getContentType() != null && rawClass != byte[].class && rawClass != char[].class) {
      return type.isMapLikeType()
          ? new TypeDescription.MapType(type.getKeyType(), type.getContentType())
          : new TypeDescription.WrapperType(type.getContentType(), !type.isReferenceType());
    }
    if (rawClass == Iterable.class) {
      return new TypeDescription.WrapperType(type.containedTypeOrUnknown(0), /* isArray= */ true);
    }
    if (rawClass == Map.Entry.class) {
      return new TypeDescription.MapType(
          type.containedTypeOrUnknown(0), type.containedTypeOrUnknown(1));
    }
    if (TypeDescription.isScalar(rawClass)) {
      return new TypeDescription.ScalarType(rawClass);
    }
    ClassIntrospector introspector = config.classIntrospectorInstance();
    BeanDescription bean =
        introspector.introspectForDeserialization(
            type, introspector.introspectClassAnnotations(type));
    if (bean.findJsonValueAccessor() != null) {
      return new TypeDescription.WrapperType(
          bean.findJsonValueAccessor().getType(), /* isArray= */ false);
    }
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    JsonFormat.Value format = annotations.findFormat(config, bean.getClassInfo());
    return new TypeDescription.BeanType(
        rawClass,
        bean.findProperties().stream()
            .filter(property -> property.getPrimaryMember() != null)
            .map(property -> describeMember(rawClass, property))
            .toList(),
        config.isEnabled(MapperFeature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
            || TypeDescription.ignoresCase(format),
        annotations.findPolymorphicTypeInfo(config, bean.getClassInfo()),
        toSubtypes(
            config
                .getSubtypeResolver()
                .collectAndResolveSubtypesByTypeId(config, bean.getClassInfo())),
        findAnySetterType(bean.findAnySetterAccessor()),
        format != null && format.getShape() == JsonFormat.Shape.ARRAY);
  }

  private static @Nullable JavaType findAnySetterType(@Nullable AnnotatedMember anySetter) {
    return switch (anySetter) {
      case null -> null;
      case AnnotatedMethod method -> method.getParameterType(1);
      default -> anySetter.getType().getContentType();
    };
  }

  private static Map<String, Class<?>> toSubtypes(Collection<NamedType> namedTypes) {
    Map<String, Class<?>> subtypes = new LinkedHashMap<>();
    for (NamedType subtype : namedTypes) {
      subtypes.put(
          subtype.hasName() ? subtype.getName() : subtype.getType().getSimpleName(),
          subtype.getType());
    }
    return subtypes;
  }

  private Member describeMember(Class<?> owner, BeanPropertyDefinition property) {
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    AnnotatedMember member = property.getPrimaryMember();
    NameTransformer unwrapper = annotations.findUnwrappingNameTransformer(config, member);
    return new Member(
        owner,
        property.getName(),
        Stream.ofNullable(annotations.findPropertyAliases(config, member))
            .flatMap(List::stream)
            .map(PropertyName::getSimpleName)
            .toList(),
        refineType(member, property.getPrimaryType()),
        Stream.of(
                annotations.findDeserializer(config, member),
                annotations.findContentDeserializer(config, member),
                annotations.findDeserializationConverter(config, member))
            .anyMatch(Objects::nonNull),
        annotations.findPolymorphicTypeInfo(config, member),
        findSubtypes(member, property.getPrimaryType()),
        unwrapper == null ? null : unwrapper::transform,
        annotations.findFormat(config, member));
  }

  /** Includes the subtypes that are registered with the mapper, and resolves their names. */
  private Map<String, Class<?>> findSubtypes(AnnotatedMember member, JavaType type) {
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    if (annotations.findPolymorphicTypeInfo(config, member) == null) {
      return toSubtypes(
          Objects.requireNonNullElse(annotations.findSubtypes(config, member), List.of()));
    }
    JavaType baseType = Objects.requireNonNullElse(type.getContentType(), type);
    Map<String, Class<?>> subtypes =
        toSubtypes(
            config
                .getSubtypeResolver()
                .collectAndResolveSubtypesByTypeId(config, member, baseType));
    subtypes.values().remove(Object.class);
    return subtypes;
  }

  /** Applies {@code @JsonDeserialize(as = ...)}. The mapper reports an invalid one. */
  private JavaType refineType(AnnotatedMember member, JavaType type) {
    try {
      return config.getAnnotationIntrospector().refineDeserializationType(config, member, type);
    } catch (DatabindException _) {
      return type;
    }
  }
}
