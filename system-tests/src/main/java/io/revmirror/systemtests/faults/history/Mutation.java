package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A write.
 *
 * @param operand the value of a put, the decimal delta of an increment, or the JSON object that is
 *     added to or removed from the array {@code parts}; empty for a delete
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Mutation(Type type, String key, String operand) {
  /** The method that applies a mutation. An increment changes the member {@code count}. */
  public enum Type {
    PUT,
    DELETE,
    INCREMENT,
    ADD_PART,
    REMOVE_PART
  }

  public static Mutation ofPut(String key, String value) {
    return new Mutation(Type.PUT, key, value);
  }

  public static Mutation ofDelete(String key) {
    return new Mutation(Type.DELETE, key, "");
  }

  public static Mutation ofIncrement(String key, long delta) {
    return new Mutation(Type.INCREMENT, key, Long.toString(delta));
  }
}
