package io.revmirror.client.internal.codec.jackson2;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotationIntrospectorPair;
import com.fasterxml.jackson.databind.ser.DefaultSerializerProvider;
import io.revmirror.client.internal.codec.Inclusion;
import io.revmirror.client.internal.codec.MemberName;
import java.util.Set;

/** Makes a Jackson 2 mapper write the members of an {@link Inclusion}. */
final class Jackson2InclusionIntrospector extends AnnotationIntrospectorPair {
  private static final long serialVersionUID = 1;

  private final Inclusion inclusion;
  private final MemberName[] skippedMembers;

  private Jackson2InclusionIntrospector(
      AnnotationIntrospector configured, Inclusion inclusion, Set<MemberName> skippedMembers) {
    super(configured, nopInstance());
    this.inclusion = inclusion;
    this.skippedMembers = skippedMembers.toArray(MemberName[]::new);
  }

  /** Returns a writer with the other settings of {@code mapper}, which it leaves unchanged. */
  static ObjectWriter createWriter(
      ObjectMapper mapper, Inclusion inclusion, Set<MemberName> skippedMembers) {
    // Unlike ObjectMapper.copy, this works for any subclass of the mapper.
    SerializationConfig config = mapper.getSerializationConfig();
    ObjectMapper wider =
        new ObjectMapper()
            .setConfig(
                config.with(
                    new Jackson2InclusionIntrospector(
                        config.getAnnotationIntrospector(), inclusion, skippedMembers)))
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
  public JsonIgnoreProperties.Value findPropertyIgnoralByName(
      MapperConfig<?> config, Annotated element) {
    JsonIgnoreProperties.Value ignored = super.findPropertyIgnoralByName(config, element);
    for (MemberName member : skippedMembers) {
      if (element instanceof AnnotatedClass && element.getRawType() == member.owner()) {
        ignored =
            JsonIgnoreProperties.Value.merge(
                ignored, JsonIgnoreProperties.Value.forIgnoredProperties(member.name()));
      }
    }
    return ignored;
  }

  @Override
  public JsonInclude.Value findPropertyInclusion(Annotated element) {
    return inclusion.toAnnotationValue();
  }
}
