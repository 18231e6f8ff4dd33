package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;

/** Which members an encoding contains, in the order in which a put tries them. */
public enum Inclusion {
  /** Those that the application's mapper and its {@code @JsonInclude} annotations select. */
  CONFIGURED(Include.USE_DEFAULTS),
  NON_NULL(Include.NON_NULL),
  ALWAYS(Include.ALWAYS);

  private final Include include;

  Inclusion(Include include) {
    this.include = include;
  }

  /** Returns the value that overrides every {@code @JsonInclude}. */
  public JsonInclude.Value toAnnotationValue() {
    return JsonInclude.Value.construct(include, Include.ALWAYS);
  }
}
