package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.Sha256;

/**
 * The history hash that a client with a {@link Scope} receives. The real one is a fast function of
 * its predecessor and of a batch, so two of them would confirm a guess of rows outside the scope.
 */
public final class HistoryHashMask {
  private HistoryHashMask() {}

  /** Returns a one-way function of {@code historyHash}. That of the empty store stays 0. */
  public static long maskHash(long historyHash) {
    if (historyHash == 0) {
      return 0;
    }
    byte[] input = new ByteWriter(Long.BYTES).writeLong(historyHash).toByteArray();
    return new ByteReader(Sha256.computeHash(input)).readLong();
  }
}
