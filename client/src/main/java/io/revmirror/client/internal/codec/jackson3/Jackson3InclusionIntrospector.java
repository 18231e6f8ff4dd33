package io.revmirror.client.internal.codec.jackson3;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.revmirror.client.internal.codec.Inclusion;
import io.revmirror.client.internal.codec.MemberName;
import java.util.Set;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotationIntrospectorPair;

/** Makes a Jackson 3 mapper write the members of an {@link Inclusion}. */
final class Jackson3InclusionIntrospector extends AnnotationIntrospectorPair {
  private static final long serialVersionUID = 1;

  private final Inclusion inclusion;
  private final MemberName[] skippedMembers;

  private Jackson3InclusionIntrospector(
      AnnotationIntrospector configured, Inclusion inclusion, Set<MemberName> skippedMembers) {
    super(configured, nopInstance());
    this.inclusion = inclusion;
    this.skippedMembers = skippedMembers.toArray(MemberName[]::new);
  }

  /** Returns a writer with the other settings of {@code mapper}, which it leaves unchanged. */
  static ObjectWriter createWriter(
      ObjectMapper mapper, Inclusion inclusion, Set<MemberName> skippedMembers) {
    AnnotationIntrospector introspector = mapper.serializationConfig().getAnnotationIntrospector();
    return mapper
        .rebuild()
        .annotationIntrospector(
            new Jackson3InclusionIntrospector(introspector, inclusion, skippedMembers))
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .build()
        .writer();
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
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated element) {
    return inclusion.toAnnotationValue();
  }
}
