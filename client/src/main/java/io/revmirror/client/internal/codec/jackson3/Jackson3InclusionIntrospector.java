package io.revmirror.client.internal.codec.jackson3;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.revmirror.client.internal.codec.Inclusion;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotationIntrospectorPair;

/** Makes a Jackson 3 mapper write the members of an {@link Inclusion}. */
final class Jackson3InclusionIntrospector extends AnnotationIntrospectorPair {
  private static final long serialVersionUID = 1;

  private final Inclusion inclusion;

  private Jackson3InclusionIntrospector(AnnotationIntrospector configured, Inclusion inclusion) {
    super(configured, nopInstance());
    this.inclusion = inclusion;
  }

  /** Returns a writer with the other settings of {@code mapper}, which it leaves unchanged. */
  static ObjectWriter createWriter(ObjectMapper mapper, Inclusion inclusion) {
    AnnotationIntrospector introspector = mapper.serializationConfig().getAnnotationIntrospector();
    return mapper
        .rebuild()
        .annotationIntrospector(new Jackson3InclusionIntrospector(introspector, inclusion))
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .build()
        .writer();
  }

  @Override
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated element) {
    return inclusion.toAnnotationValue();
  }
}
