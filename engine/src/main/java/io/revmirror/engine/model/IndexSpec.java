package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What an index covers and how it is keyed.
 *
 * @param keyPrefix the prefix of the keys of the indexed rows
 * @param unique whether an index entry may hold at most one row
 * @param expiring see {@link #asExpiring}
 */
public record IndexSpec(
    String name, byte[] keyPrefix, List<IndexField> fields, boolean unique, boolean expiring) {
  private static final int MAX_NAME_LENGTH = 128;

  public IndexSpec {
    if (!isValidName(name)) {
      throw new IllegalArgumentException(
          "index name '%s' must be 1 to 128 letters, digits, '_', '.' or '-'"
              .formatted(Keys.toDisplayString(Keys.fromString(name))));
    }
    if (keyPrefix.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "keyPrefix has " + keyPrefix.length + " bytes, limit " + Limits.MAX_KEY_BYTES);
    }
    if (fields.isEmpty() || fields.size() > Limits.MAX_INDEX_FIELDS) {
      throw new IllegalArgumentException(
          "index %s has %d fields, expected 1 to %d"
              .formatted(name, fields.size(), Limits.MAX_INDEX_FIELDS));
    }
    if (expiring && (fields.size() > 1 || fields.getFirst().type() != FieldType.INSTANT)) {
      throw new IllegalArgumentException(
          "expiring index " + name + " must have exactly one field, of the type instant");
    }
    fields = List.copyOf(fields);
  }

  /** Creates the specification of an index that deletes no rows. */
  public IndexSpec(String name, byte[] keyPrefix, List<IndexField> fields, boolean unique) {
    this(name, keyPrefix, fields, unique, false);
  }

  /** Returns a non-unique index over the rows whose keys start with {@code keyPrefix}. */
  public static IndexSpec of(String name, String keyPrefix, IndexField... fields) {
    return new IndexSpec(name, Keys.fromString(keyPrefix), List.of(fields), false);
  }

  public static IndexSpec readFrom(ByteReader reader) {
    try {
      return new IndexSpec(
          reader.readString(),
          reader.readBytes(),
          reader.readList(Limits.MAX_INDEX_FIELDS, IndexField::readFrom),
          reader.readBoolean());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid index specification: " + e.getMessage(), e);
    }
  }

  /** Reads the result of {@link #writeTo} for an index that is known to be expiring. */
  public static IndexSpec readExpiringFrom(ByteReader reader) {
    try {
      return readFrom(reader).asExpiring();
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid index specification: " + e.getMessage(), e);
    }
  }

  /** Writes the components that 0.5.0 knows, which are all but {@code expiring}. */
  public void writeTo(ByteWriter writer) {
    writer.writeString(name).writeBytes(keyPrefix);
    writer.writeList(fields, IndexField::writeTo).writeBoolean(unique);
  }

  public IndexSpec asUnique() {
    return new IndexSpec(name, keyPrefix, fields, true, expiring);
  }

  /**
   * Returns a specification under which the store deletes each row once the time in its one instant
   * field has passed, also if it has when the index is created. A row without that field stays.
   */
  public IndexSpec asExpiring() {
    return new IndexSpec(name, keyPrefix, fields, unique, true);
  }

  /** Returns a mask with bit i set if field i is an instant. */
  int computeInstantMask() {
    return IntStream.range(0, fields.size())
        .filter(index -> fields.get(index).type() == FieldType.INSTANT)
        .map(index -> 1 << index)
        .sum();
  }

  /** The result is not expiring. */
  IndexSpec withFieldTypes(int fieldMask, FieldType type) {
    List<IndexField> newFields =
        IntStream.range(0, fields.size())
            .mapToObj(
                index ->
                    (fieldMask & (1 << index)) == 0
                        ? fields.get(index)
                        : fields.get(index).withType(type))
            .toList();
    return new IndexSpec(name, keyPrefix, newFields, unique);
  }

  /**
   * Returns whether a row can have an entry although several JSON fields, and all of them, are
   * null.
   */
  public boolean canHaveEmptyJoins() {
    return fields.getFirst() instanceof IndexField.KeySegment
        && fields.stream().filter(IndexField.Json.class::isInstance).count() > 1;
  }

  public boolean coversKey(byte[] key) {
    return Keys.hasPrefix(key, keyPrefix);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IndexSpec spec
        && name.equals(spec.name)
        && Arrays.equals(keyPrefix, spec.keyPrefix)
        && fields.equals(spec.fields)
        && unique == spec.unique
        && expiring == spec.expiring;
  }

  @Override
  public int hashCode() {
    return Objects.hash(name, Arrays.hashCode(keyPrefix), fields, unique, expiring);
  }

  /** All replicas decode the name in each step of a build, and a pattern is slow to compile. */
  private static boolean isValidName(String name) {
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character > 'z'
          || !(Character.isLetterOrDigit(character) || "_.-".indexOf(character) >= 0)) {
        return false;
      }
    }
    return !name.isEmpty() && name.length() <= MAX_NAME_LENGTH;
  }
}
