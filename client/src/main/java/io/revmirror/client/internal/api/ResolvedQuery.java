package io.revmirror.client.internal.api;

import io.revmirror.client.RejectedException;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.codec.Utf8Codec;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.NullEncoding;
import io.revmirror.protocol.ErrorCode;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The positions that a {@link Query} selects, given the indexes of one revision.
 *
 * @param space {@link Keys#ROW_SPACE} or the id of an index
 */
record ResolvedQuery(int space, KeyRange range) {
  private static final KeyRange EMPTY_RANGE = new KeyRange(new byte[0], new byte[0]);

  static ResolvedQuery resolveQuery(DefaultQuery<?> query, RowSource source) {
    try {
      return resolveWithoutCursor(query, source).applyCursor(query, source);
    } catch (RuntimeException e) {
      // A transaction that catches this has learned about the index, but has read no range of it.
      if (query.selector instanceof DefaultQuery.IndexSelector) {
        source.recordCatalogRead();
      }
      throw e;
    }
  }

  private ResolvedQuery applyCursor(DefaultQuery<?> query, RowSource source) {
    if (query.cursor == null) {
      return this;
    }
    byte[] position =
        CursorCodec.getPosition(query.cursor, source.getClusterId(), this, query.isReverse);
    return new ResolvedQuery(space, range.getRemainingRange(position, query.isReverse));
  }

  static ResolvedQuery resolveWithoutCursor(DefaultQuery<?> query, RowSource source) {
    return switch (query.selector) {
      case DefaultQuery.KeySelector(KeyRange range) ->
          new ResolvedQuery(
              Keys.ROW_SPACE,
              narrowRange(query, range, bound -> KeyRange.ofKey(encodeKey(query.table, bound))));
      case DefaultQuery.IndexSelector(String indexName, Object[] values) -> {
        IndexDefinition index = getReadyIndex(source, indexName);
        query.table.checkIndex(index.spec());
        yield resolveIndexQuery(
            QueryConversion.convertBounds(query, index.spec().fields(), values.length),
            index,
            QueryConversion.convertValues(query.table, index.spec().fields(), values));
      }
    };
  }

  private static IndexDefinition getReadyIndex(RowSource source, String indexName) {
    IndexDefinition index = source.findIndex(indexName);
    if (index == null) {
      throw new RejectedException(
          ErrorCode.INDEX_NOT_FOUND, "index " + indexName + " does not exist");
    }
    return switch (index.getQueryState()) {
      case READY -> index;
      case BUILDING ->
          throw new UnavailableException(ErrorCode.INDEX_NOT_READY, index.describeUnavailability());
      case FAILED ->
          throw new RejectedException(ErrorCode.INDEX_FAILED, index.describeUnavailability());
    };
  }

  private static ResolvedQuery resolveIndexQuery(
      DefaultQuery<?> query, IndexDefinition index, Object[] values) {
    IndexSpec spec = index.spec();
    if (!query.table.containsKey(spec.keyPrefix())) {
      throw new IllegalArgumentException(
          "index %s covers prefix '%s', which is not within %s"
              .formatted(spec.name(), Keys.toDisplayString(spec.keyPrefix()), query.table));
    }
    byte[] prefix = encodeFields(spec, 0, values);
    KeyRange range =
        narrowRange(
            query,
            KeyRange.ofPrefix(prefix),
            bound ->
                KeyRange.ofPrefix(Keys.concat(prefix, encodeFields(spec, values.length, bound))));
    return new ResolvedQuery(index.id(), excludeNulls(query, spec, values, range));
  }

  /**
   * Ends {@code range} before the nulls of each field that the query constrains. It reaches them if
   * the field has a bound, or equals {@code Long.MAX_VALUE}, whose encoding is a prefix of null.
   */
  private static KeyRange excludeNulls(
      DefaultQuery<?> query, IndexSpec spec, Object[] values, KeyRange range) {
    boolean hasBound = query.lowerBound != null || query.upperBound != null;
    int lastFieldIndex = hasBound ? values.length : values.length - 1;
    if (lastFieldIndex < 1 || !(hasBound || values[lastFieldIndex].equals(Long.MAX_VALUE))) {
      return range;
    }
    // The nulls of the last constrained field precede those of the fields before it.
    byte[] prefix = encodeFields(spec, 0, Arrays.copyOf(values, lastFieldIndex));
    byte[] firstNull = Keys.concat(prefix, NullEncoding.encodeNull(spec, lastFieldIndex));
    return range.intersectWith(new KeyRange(range.from(), firstNull));
  }

  /** Applies the bounds; {@code toEqualRange} gives the positions of one value. */
  private static KeyRange narrowRange(
      DefaultQuery<?> query, KeyRange selected, Function<Object, KeyRange> toEqualRange) {
    KeyRange range = selected;
    if (query.lowerBound != null) {
      KeyRange equal = toEqualRange.apply(query.lowerBound.value());
      byte[] from = query.lowerBound.inclusive() ? equal.from() : equal.toExclusive();
      range = from == null ? EMPTY_RANGE : range.intersectWith(new KeyRange(from, null));
    }
    if (query.upperBound != null) {
      KeyRange equal = toEqualRange.apply(query.upperBound.value());
      byte[] toExclusive = query.upperBound.inclusive() ? equal.toExclusive() : equal.from();
      range = range.intersectWith(new KeyRange(range.from(), toExclusive));
    }
    return range;
  }

  private static byte[] encodeKey(DefaultTable<?> table, Object bound) {
    return switch (bound) {
      case String text -> table.toRawKey(text);
      case byte[] bytes -> table.toRawKey(bytes);
      default ->
          throw new IllegalArgumentException(
              "a key bound must be a String or byte[], not " + bound.getClass().getName());
    };
  }

  private static byte[] encodeFields(IndexSpec spec, int firstFieldIndex, Object... values) {
    int usedFieldCount = firstFieldIndex + values.length;
    if (usedFieldCount > spec.fields().size()) {
      throw new IllegalArgumentException(
          "the query uses %d fields, but index %s has %d"
              .formatted(usedFieldCount, spec.name(), spec.fields().size()));
    }
    IndexKeyBuilder builder = new IndexKeyBuilder();
    for (int fieldIndex = firstFieldIndex; fieldIndex < usedFieldCount; fieldIndex++) {
      appendField(builder, spec, fieldIndex, values[fieldIndex - firstFieldIndex]);
    }
    return builder.build();
  }

  private static void appendField(
      IndexKeyBuilder builder, IndexSpec spec, int fieldIndex, @Nullable Object value) {
    FieldType type = spec.fields().get(fieldIndex).type();
    if (type == FieldType.STRING && value instanceof String text) {
      byte[] utf8 = Utf8Codec.encodeText(text);
      builder.appendUtf8(utf8, 0, utf8.length);
    } else if (type == FieldType.INTEGER && value instanceof Number number && isInteger(number)) {
      builder.appendInteger(number.longValue());
    } else if (type == FieldType.BOOLEAN && value instanceof Boolean flag) {
      builder.appendBoolean(flag);
    } else if (type == FieldType.INSTANT && value instanceof Instant instant) {
      builder.appendInstant(instant);
    } else {
      String actualType = value == null ? "null" : value.getClass().getSimpleName();
      throw new IllegalArgumentException(
          "field %d of index %s has type %s, but the query gives %s%s"
              .formatted(
                  fieldIndex,
                  spec.name(),
                  type,
                  actualType,
                  value instanceof Instant ? "; index instants with FieldType.INSTANT" : ""));
    }
  }

  private static boolean isInteger(Number number) {
    return number instanceof Long
        || number instanceof Integer
        || number instanceof Short
        || number instanceof Byte;
  }
}
