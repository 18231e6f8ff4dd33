package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A query.
 *
 * @param field the indexed JSON member, or empty for a query by key
 * @param operand a key, a key prefix or a value of {@code field}; empty selects everything
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Selection(Type type, String field, String operand, int limit, boolean reverse) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  /** The method that runs a selection. */
  public enum Type {
    GET,
    FIND,
    COUNT
  }

  public static Selection ofKey(String key) {
    return new Selection(Type.GET, "", key, 1, false);
  }

  public static Selection ofPrefix(String keyPrefix) {
    return new Selection(Type.FIND, "", keyPrefix, NO_LIMIT, false);
  }

  public static Selection ofEntry(String field, String value) {
    return new Selection(Type.FIND, field, value, NO_LIMIT, false);
  }

  public Selection asCount() {
    return new Selection(Type.COUNT, field, operand, NO_LIMIT, false);
  }

  public Selection withLimit(int maxRowCount, boolean isReverse) {
    return new Selection(type, field, operand, maxRowCount, isReverse);
  }
}
