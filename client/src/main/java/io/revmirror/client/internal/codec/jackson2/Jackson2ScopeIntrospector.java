package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty.Access;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.AnnotationIntrospectorPair;
import com.fasterxml.jackson.databind.ser.DefaultSerializerProvider;
import io.revmirror.client.internal.codec.MemberScope;
import org.jspecify.annotations.Nullable;

/** Makes a Jackson 2 mapper write every member of a {@link MemberScope}. */
final class Jackson2ScopeIntrospector extends AnnotationIntrospectorPair {
  private static final long serialVersionUID = 1;

  private final DeserializationConfig readConfig;
  private final MemberScope scope;

  private Jackson2ScopeIntrospector(
      AnnotationIntrospector configured, DeserializationConfig readConfig, MemberScope scope) {
    super(configured, nopInstance());
    this.readConfig = readConfig;
    this.scope = scope;
  }

  /** Returns a writer with the other settings of {@code mapper}, which it leaves unchanged. */
  static ObjectWriter createWriter(ObjectMapper mapper, MemberScope scope) {
    // Unlike ObjectMapper.copy, this works for any subclass of the mapper.
    SerializationConfig config = mapper.getSerializationConfig();
    ObjectMapper wider =
        new ObjectMapper()
            .setConfig(
                config.with(
                    new Jackson2ScopeIntrospector(
                        config.getAnnotationIntrospector(),
                        mapper.getDeserializationConfig(),
                        scope)))
            .setSerializerFactory(
                scope.hasUnwrittenMembers()
                    ? mapper
                        .getSerializerFactory()
                        .withSerializerModifier(new Jackson2BackReferenceFilter())
                    : mapper.getSerializerFactory());
    if (mapper.getSerializerProvider().getClass() == DefaultSerializerProvider.Impl.class) {
      wider.setSerializerProvider(
          ((DefaultSerializerProvider) mapper.getSerializerProvider()).copy());
    }
    return wider
        .writer()
        .with(mapper.getFactory())
        .without(SerializationFeature.FAIL_ON_EMPTY_BEANS);
  }

  @Override
  public JsonInclude.Value findPropertyInclusion(Annotated element) {
    return MemberScope.INCLUDE_ALWAYS;
  }

  @Override
  public @Nullable Access findPropertyAccess(Annotated element) {
    boolean isMutator =
        element instanceof AnnotatedParameter
            || (element instanceof AnnotatedMethod method && method.getParameterCount() == 1);
    return scope.widenAccess(super.findPropertyAccess(element), isMutator);
  }

  @Override
  public boolean hasIgnoreMarker(AnnotatedMember member) {
    return super.hasIgnoreMarker(member)
        && !(member instanceof AnnotatedField field
            && scope.canIncludeIgnoredField(field.getRawType())
            && isDecoded(field));
  }

  /**
   * An annotated setter or creator parameter overrides {@code @JsonIgnore} on {@code field},
   * provided that {@link #scope} adds its property.
   */
  private boolean isDecoded(AnnotatedField field) {
    BeanDescription bean =
        readConfig.introspect(readConfig.constructType(field.getDeclaringClass()));
    return bean.findProperties().stream()
        .filter(property -> property.getInternalName().equals(field.getName()))
        .filter(property -> !bean.getIgnoredPropertyNames().contains(property.getName()))
        .filter(property -> property.hasSetter() || property.hasConstructorParameter())
        .anyMatch(property -> findPropertyAccess(property.getMutator()) == Access.READ_WRITE);
  }

  @Override
  public JsonIgnoreProperties.@Nullable Value findPropertyIgnoralByName(
      MapperConfig<?> config, Annotated element) {
    return scope.widenIgnoral(
        super.findPropertyIgnoralByName(config, element), element instanceof AnnotatedClass);
  }

  @Override
  public @Nullable PropertyName findNameForSerialization(Annotated element) {
    PropertyName configured = super.findNameForSerialization(element);
    String name =
        configured == null && element instanceof AnnotatedField field
            ? scope.findParameterName(field.getAnnotated())
            : null;
    return name == null ? configured : PropertyName.construct(name);
  }
}
