package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;

/**
 * A put of {@code value}, an increment of the member {@code count} by {@code delta}, or a delete.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Mutation(String key, @Nullable String value, long delta) {
  public static Mutation ofPut(String key, String value) {
    return new Mutation(key, value, 0);
  }

  public static Mutation ofDelete(String key) {
    return new Mutation(key, null, 0);
  }

  public static Mutation ofIncrement(String key, long delta) {
    return new Mutation(key, null, delta);
  }
}
