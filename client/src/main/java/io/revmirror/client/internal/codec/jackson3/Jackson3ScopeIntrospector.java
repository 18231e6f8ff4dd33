package io.revmirror.client.internal.codec.jackson3;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty.Access;
import io.revmirror.client.internal.codec.MemberScope;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.AnnotationIntrospectorPair;
import tools.jackson.databind.introspect.ClassIntrospector;
import tools.jackson.databind.module.SimpleModule;

/** Makes a Jackson 3 mapper write every member of a {@link MemberScope}. */
final class Jackson3ScopeIntrospector extends AnnotationIntrospectorPair {
  private static final long serialVersionUID = 1;

  private final DeserializationConfig readConfig;
  private final MemberScope scope;

  private Jackson3ScopeIntrospector(
      AnnotationIntrospector configured, DeserializationConfig readConfig, MemberScope scope) {
    super(configured, nopInstance());
    this.readConfig = readConfig;
    this.scope = scope;
  }

  /** Returns a writer with the other settings of {@code mapper}, which it leaves unchanged. */
  static ObjectWriter createWriter(ObjectMapper mapper, MemberScope scope) {
    AnnotationIntrospector introspector = mapper.serializationConfig().getAnnotationIntrospector();
    SimpleModule module = new SimpleModule(Jackson3BackReferenceFilter.class.getName());
    if (scope.hasUnwrittenMembers()) {
      module.setSerializerModifier(new Jackson3BackReferenceFilter());
    }
    return mapper
        .rebuild()
        .addModule(module)
        .annotationIntrospector(
            new Jackson3ScopeIntrospector(introspector, mapper.deserializationConfig(), scope))
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .build()
        .writer();
  }

  @Override
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated element) {
    return MemberScope.INCLUDE_ALWAYS;
  }

  @Override
  public @Nullable Access findPropertyAccess(MapperConfig<?> config, Annotated element) {
    boolean isMutator =
        element instanceof AnnotatedParameter
            || (element instanceof AnnotatedMethod method && method.getParameterCount() == 1);
    return scope.widenAccess(super.findPropertyAccess(config, element), isMutator);
  }

  @Override
  public boolean hasIgnoreMarker(MapperConfig<?> config, AnnotatedMember member) {
    return super.hasIgnoreMarker(config, member)
        && !(member instanceof AnnotatedField field
            && scope.canIncludeIgnoredField(field.getRawType())
            && isDecoded(field));
  }

  /**
   * An annotated setter or creator parameter overrides {@code @JsonIgnore} on {@code field},
   * provided that {@link #scope} adds its property.
   */
  private boolean isDecoded(AnnotatedField field) {
    ClassIntrospector introspector = readConfig.classIntrospectorInstance();
    JavaType type = readConfig.constructType(field.getDeclaringClass());
    BeanDescription bean =
        introspector.introspectForDeserialization(
            type, introspector.introspectClassAnnotations(type));
    return bean.findProperties().stream()
        .filter(property -> property.getInternalName().equals(field.getName()))
        .filter(property -> !bean.getIgnoredPropertyNames().contains(property.getName()))
        .filter(property -> property.hasSetter() || property.hasConstructorParameter())
        .anyMatch(
            property -> findPropertyAccess(readConfig, property.getMutator()) == Access.READ_WRITE);
  }

  @Override
  public JsonIgnoreProperties.@Nullable Value findPropertyIgnoralByName(
      MapperConfig<?> config, Annotated element) {
    return scope.widenIgnoral(
        super.findPropertyIgnoralByName(config, element), element instanceof AnnotatedClass);
  }

  @Override
  public @Nullable PropertyName findNameForSerialization(
      MapperConfig<?> config, Annotated element) {
    PropertyName configured = super.findNameForSerialization(config, element);
    String name =
        configured == null && element instanceof AnnotatedField field
            ? scope.findParameterName(field.getAnnotated())
            : null;
    return name == null ? configured : PropertyName.construct(name);
  }
}
