package io.revmirror.client.internal.api;

import io.revmirror.client.internal.codec.QueryValues;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.InstantFormat;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Replaces the enums, UUIDs and instants of an index query with the values that rows store. */
final class QueryConversion {
  private QueryConversion() {}

  /** Returns {@code values} itself if none of them needs conversion. */
  static Object[] convertValues(DefaultTable<?> table, List<IndexField> fields, Object[] values) {
    Object[] converted = values;
    for (int index = 0; index < Math.min(values.length, fields.size()); index++) {
      if (needsConversion(values[index], fields.get(index))) {
        converted = converted.clone();
        converted[index] = convertValue(table, fields.get(index), values[index]);
      }
    }
    return converted;
  }

  /** Converts the bounds of {@code query}, which apply to the field at {@code fieldIndex}. */
  static DefaultQuery<?> convertBounds(
      DefaultQuery<?> query, List<IndexField> fields, int fieldIndex) {
    if (fieldIndex >= fields.size() || (query.lowerBound == null && query.upperBound == null)) {
      return query;
    }
    IndexField field = fields.get(fieldIndex);
    return query.withBounds(
        convertBound(query.table, field, query.lowerBound, true),
        convertBound(query.table, field, query.upperBound, false));
  }

  private static DefaultQuery.@Nullable Bound convertBound(
      DefaultTable<?> table,
      IndexField field,
      DefaultQuery.@Nullable Bound bound,
      boolean isLower) {
    if (bound != null
        && field.type() == FieldType.INSTANT
        && bound.value() instanceof Instant instant) {
      // No row has an instant beyond these limits.
      if (instant.isAfter(InstantFormat.MAX_INSTANT)) {
        return new DefaultQuery.Bound(InstantFormat.MAX_INSTANT, !isLower);
      }
      if (instant.isBefore(InstantFormat.MIN_INSTANT)) {
        return new DefaultQuery.Bound(InstantFormat.MIN_INSTANT, isLower);
      }
    }
    if (bound == null || !needsConversion(bound.value(), field)) {
      return bound;
    }
    QueryValues queryValues = table.getQueryValues();
    if (queryValues != null
        && field instanceof IndexField.Json json
        && bound.value() instanceof Instant instant) {
      QueryValues.StoredBound stored =
          queryValues.convertBound(json.pointer(), instant, isLower, bound.inclusive());
      return new DefaultQuery.Bound(stored.value(), stored.inclusive());
    }
    return new DefaultQuery.Bound(convertValue(table, field, bound.value()), bound.inclusive());
  }

  /** Without a mapper only a UUID has one standard text; any other value fails the type check. */
  private static Object convertValue(DefaultTable<?> table, IndexField field, Object value) {
    QueryValues queryValues = table.getQueryValues();
    if (queryValues != null && field instanceof IndexField.Json json) {
      return queryValues.convertValue(json.pointer(), value);
    }
    return value instanceof UUID ? value.toString() : value;
  }

  /** One instant has many texts, so a string field cannot be queried with it. */
  private static boolean needsConversion(@Nullable Object value, IndexField field) {
    return value instanceof Enum
        || value instanceof UUID
        || (value instanceof Instant && field.type() == FieldType.INTEGER);
  }
}
