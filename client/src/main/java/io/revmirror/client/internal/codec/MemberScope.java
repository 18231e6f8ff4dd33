package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty.Access;
import org.jspecify.annotations.Nullable;

/** The members of a value that an encoding contains. */
public enum MemberScope {
  /** Those that the application's mapper writes. */
  CONFIGURED,

  /** Also those that it omits because of their value, as under {@code @JsonInclude}. */
  UNFILTERED,

  /** Also those declared {@code WRITE_ONLY}. Such an encoding is compared, and never stored. */
  DECLARED,

  /** Also the others that it only reads, such as a private field with a setter. */
  COMPLETE;

  public static final JsonInclude.Value INCLUDE_ALWAYS =
      JsonInclude.Value.construct(JsonInclude.Include.ALWAYS, JsonInclude.Include.ALWAYS);

  /**
   * Returns the access of a property in this scope. Under {@code READ_WRITE}, Jackson writes even a
   * private field that has only a setter or a creator parameter.
   */
  public @Nullable Access widenAccess(@Nullable Access configured, boolean isMutator) {
    boolean isAdded =
        configured == Access.WRITE_ONLY
            ? this == DECLARED || this == COMPLETE
            : this == COMPLETE && isMutator && configured != Access.READ_ONLY;
    return isAdded ? Access.READ_WRITE : configured;
  }
}
