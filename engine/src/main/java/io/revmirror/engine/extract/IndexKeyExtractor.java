package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Computes the keys of the entries of one index that a row belongs to. Thread-safe. */
public final class IndexKeyExtractor {
  private final IndexSpec spec;
  private final JsonFieldReader jsonReader;

  public IndexKeyExtractor(IndexSpec spec) {
    this.spec = spec;
    this.jsonReader = new JsonFieldReader(spec.fields());
  }

  /**
   * Returns the row's index keys, sorted and distinct: one for each combination of its field
   * values. There is none if the key is outside the prefix or a field is missing or null.
   *
   * @throws InvalidValueException if the index cannot interpret the row
   */
  public List<byte[]> extractIndexKeys(byte[] key, byte[] value) {
    return extractKeys(key, value, /* isAccepted= */ false);
  }

  /** A faster {@link #extractIndexKeys} for a row that it has accepted before. */
  public List<byte[]> extractAcceptedIndexKeys(byte[] key, byte[] value) {
    return extractKeys(key, value, /* isAccepted= */ true);
  }

  private List<byte[]> extractKeys(byte[] key, byte[] value, boolean isAccepted) {
    if (!spec.coversKey(key)) {
      return List.of();
    }
    try {
      List<List<byte[]>> valuesByField = readFields(key, value, isAccepted);
      if (valuesByField.contains(List.of())) {
        return List.of();
      }
      List<byte[]> indexKeys = List.of(new byte[0]);
      for (List<byte[]> fieldValues : valuesByField) {
        indexKeys = appendField(indexKeys, sortDistinct(fieldValues), key.length);
      }
      return indexKeys;
    } catch (InvalidValueException e) {
      throw new InvalidValueException(
          "index %s cannot interpret key %s: %s"
              .formatted(spec.name(), Keys.toDisplayString(key), e.getMessage()),
          e);
    }
  }

  private List<List<byte[]>> readFields(byte[] key, byte[] value, boolean isAccepted) {
    List<List<byte[]>> valuesByField = new ArrayList<>(spec.fields().size());
    for (IndexField field : spec.fields()) {
      List<byte[]> fieldValues = new ArrayList<>(1);
      if (field instanceof IndexField.KeySegment segmentField) {
        byte[] segment = findSegment(key, segmentField.segmentIndex());
        if (segment != null) {
          fieldValues.add(encodeSegment(segment, segmentField));
        }
      }
      valuesByField.add(fieldValues);
    }
    jsonReader.collectValues(value, isAccepted, valuesByField);
    return valuesByField;
  }

  private byte @Nullable [] findSegment(byte[] key, int segmentIndex) {
    int start = spec.keyPrefix().length;
    int currentIndex = 0;
    for (int end = start; end <= key.length; end++) {
      if (end == key.length || key[end] == '/') {
        if (currentIndex++ == segmentIndex) {
          return Arrays.copyOfRange(key, start, end);
        }
        start = end + 1;
      }
    }
    return null;
  }

  private static byte[] encodeSegment(byte[] segment, IndexField.KeySegment field) {
    IndexKeyBuilder builder = new IndexKeyBuilder();
    return switch (field.type()) {
      case STRING -> builder.appendUtf8(segment, 0, segment.length).build();
      case INTEGER -> builder.appendInteger(parseInteger(segment, field)).build();
      case BOOLEAN -> builder.appendBoolean(parseBoolean(segment, field)).build();
    };
  }

  private static long parseInteger(byte[] segment, IndexField.KeySegment field) {
    try {
      return Long.parseLong(new String(segment, US_ASCII));
    } catch (NumberFormatException e) {
      throw new InvalidValueException(describeMismatch(segment, field, "a 64-bit integer"), e);
    }
  }

  private static boolean parseBoolean(byte[] segment, IndexField.KeySegment field) {
    return switch (new String(segment, US_ASCII)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new InvalidValueException(describeMismatch(segment, field, "true or false"));
    };
  }

  private static String describeMismatch(
      byte[] segment, IndexField.KeySegment field, String expected) {
    return "key segment %d is '%s', expected %s"
        .formatted(field.segmentIndex(), Keys.toDisplayString(segment), expected);
  }

  private static List<byte[]> sortDistinct(List<byte[]> values) {
    if (values.size() == 1) {
      return values;
    }
    TreeSet<byte[]> distinct = new TreeSet<>(Keys.ORDER);
    distinct.addAll(values);
    return List.copyOf(distinct);
  }

  /** Returns the Cartesian product, which is sorted because field encodings are prefix-free. */
  private static List<byte[]> appendField(
      List<byte[]> prefixes, List<byte[]> fieldValues, int keyLength) {
    List<byte[]> product = new ArrayList<>(fieldValues.size());
    long memberBytes = 0;
    for (byte[] prefix : prefixes) {
      for (byte[] fieldValue : fieldValues) {
        int length = prefix.length + fieldValue.length;
        if (length > Limits.MAX_INDEX_KEY_BYTES) {
          throw new InvalidValueException(
              "an index key has " + length + " bytes, limit " + Limits.MAX_INDEX_KEY_BYTES);
        }
        memberBytes += length + keyLength;
        if (memberBytes > Limits.MAX_COMMIT_BYTES) {
          throw new InvalidValueException(
              "its index entries exceed " + Limits.MAX_COMMIT_BYTES + " bytes");
        }
        product.add(prefix.length == 0 ? fieldValue : Keys.concat(prefix, fieldValue));
      }
    }
    return product;
  }
}
