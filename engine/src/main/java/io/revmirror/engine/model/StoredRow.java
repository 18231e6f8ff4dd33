package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;

/**
 * A heap copy of one row version.
 *
 * @param createRevision the revision at which the key last went from absent to present
 * @param modRevision the revision of the last write
 * @param version the number of writes since {@code createRevision}, starting at 1
 */
public record StoredRow(
    byte[] key, byte[] value, long createRevision, long modRevision, long version) {

  public static StoredRow readFrom(ByteReader reader) {
    return new StoredRow(
        reader.readBytes(),
        reader.readBytes(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(key).writeBytes(value);
    writer.writeVarLong(createRevision).writeVarLong(modRevision).writeVarLong(version);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StoredRow row
        && modRevision == row.modRevision
        && createRevision == row.createRevision
        && version == row.version
        && Arrays.equals(key, row.key)
        && Arrays.equals(value, row.value);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(key) + Long.hashCode(modRevision);
  }

  @Override
  public String toString() {
    return "%s=%s (createRevision %d, modRevision %d, version %d)"
        .formatted(
            Keys.toDisplayString(key),
            Keys.toDisplayString(value),
            createRevision,
            modRevision,
            version);
  }
}
