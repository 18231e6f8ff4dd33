package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.util.NameTransformer;
import io.revmirror.client.internal.codec.decoder.TypeDescription;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes how a Jackson 2 mapper reads types. */
record Jackson2Types(DeserializationConfig config) {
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
    BeanDescription bean = config.introspect(type);
    if (bean.findJsonValueAccessor() != null) {
      return new TypeDescription.WrapperType(
          bean.findJsonValueAccessor().getType(), /* isArray= */ false);
    }
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    JsonFormat.Value format = annotations.findFormat(bean.getClassInfo());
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
    NameTransformer unwrapper = annotations.findUnwrappingNameTransformer(member);
    return new Member(
        owner,
        property.getName(),
        Stream.ofNullable(annotations.findPropertyAliases(member))
            .flatMap(List::stream)
            .map(PropertyName::getSimpleName)
            .toList(),
        refineType(member, property.getPrimaryType()),
        Stream.of(
                annotations.findDeserializer(member),
                annotations.findContentDeserializer(member),
                annotations.findDeserializationConverter(member))
            .anyMatch(Objects::nonNull),
        annotations.findPolymorphicTypeInfo(config, member),
        findSubtypes(member, property.getPrimaryType()),
        unwrapper == null ? null : unwrapper::transform,
        annotations.findFormat(member));
  }

  /** Includes the subtypes that are registered with the mapper, and resolves their names. */
  private Map<String, Class<?>> findSubtypes(AnnotatedMember member, JavaType type) {
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    if (annotations.findPolymorphicTypeInfo(config, member) == null) {
      return toSubtypes(Objects.requireNonNullElse(annotations.findSubtypes(member), List.of()));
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
    } catch (JsonMappingException _) {
      return type;
    }
  }
}
