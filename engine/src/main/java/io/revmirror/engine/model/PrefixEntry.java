package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;

/**
 * One declaration about the keys that start with {@code prefix}. Its kind and prefix identify it.
 *
 * @param payload state whose format depends on {@code kind}. The engine does not read it.
 */
public record PrefixEntry(Kind kind, byte[] prefix, Status status, byte[] payload) {
  static final Comparator<PrefixEntry> ORDER =
      Comparator.comparing(PrefixEntry::kind).thenComparing(PrefixEntry::prefix, Keys.ORDER);

  /** What an entry declares. The ordinal is the encoding. */
  public enum Kind {
    KEYSPACE,
    SCHEMA
  }

  /** The ordinal is the encoding. */
  public enum Status {
    BUILDING,
    READY,
    FAILED,
    /** Occurs only in a change, which removes the entry from the catalog. */
    DROPPED
  }

  public static PrefixEntry ofKeyspace(byte[] prefix) {
    return new PrefixEntry(Kind.KEYSPACE, prefix, Status.READY, new byte[0]);
  }

  /** Returns the change that removes the entry of {@code kind} and {@code prefix}. */
  public static PrefixEntry ofDropped(Kind kind, byte[] prefix) {
    return new PrefixEntry(kind, prefix, Status.DROPPED, new byte[0]);
  }

  public static PrefixEntry readFrom(ByteReader reader) {
    return new PrefixEntry(
        reader.readEnum(Kind.values()),
        reader.readBytes(),
        reader.readEnum(Status.values()),
        reader.readBytes());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeEnum(kind).writeBytes(prefix).writeEnum(status).writeBytes(payload);
  }

  public boolean coversKey(byte[] key) {
    return Keys.hasPrefix(key, prefix);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PrefixEntry entry
        && kind == entry.kind
        && Arrays.equals(prefix, entry.prefix)
        && status == entry.status
        && Arrays.equals(payload, entry.payload);
  }

  @Override
  public int hashCode() {
    return Objects.hash(kind, Arrays.hashCode(prefix), status);
  }

  @Override
  public String toString() {
    return kind + " " + Keys.toDisplayString(prefix) + " " + status;
  }
}
