package io.revmirror.bench.driver;

import java.util.function.BiConsumer;

/** A client without a copy of the store. Its transactions only write. */
public interface TargetWriter extends TargetClient {
  long readStoreRevision();

  /** Creates the index of each {@code RecordType} on a store without rows. */
  void createIndexes();

  /**
   * Passes the key and value of each row from {@code fromKey} up to, but excluding, {@code toKey}.
   */
  void scanRows(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> visitor);
}
