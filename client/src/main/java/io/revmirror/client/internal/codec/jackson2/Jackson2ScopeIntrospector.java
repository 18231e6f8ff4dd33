package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty.Access;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.AnnotationIntrospectorPair;
import com.fasterxml.jackson.databind.ser.DefaultSerializerProvider;
import io.revmirror.client.internal.codec.MemberScope;
import org.jspecify.annotations.Nullable;

/** Makes a Jackson 2 mapper write every member of a {@link MemberScope}. */
final class Jackson2ScopeIntrospector extends AnnotationIntrospectorPair {
  private static final long serialVersionUID = 1;

  private final MemberScope scope;

  private Jackson2ScopeIntrospector(AnnotationIntrospector configured, MemberScope scope) {
    super(configured, nopInstance());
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
                    new Jackson2ScopeIntrospector(config.getAnnotationIntrospector(), scope)))
            .setSerializerFactory(mapper.getSerializerFactory());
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
}
