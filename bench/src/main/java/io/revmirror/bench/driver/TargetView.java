package io.revmirror.bench.driver;

import io.revmirror.bench.data.RecordType;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The rows and indexes of a mirror at one revision. */
public interface TargetView {
  long getRevision();

  byte @Nullable [] getValue(byte[] key);

  /** Passes the key and value of the first {@code limit} members of an entry, in key order. */
  void findRows(RecordType type, String entryName, int limit, BiConsumer<byte[], byte[]> visitor);

  long countRows(RecordType type, String entryName);

  /** Counts the members of all entries of the index of {@code type}. */
  long countIndexEntries(RecordType type);
}
