package io.revmirror.engine.batch;

import io.revmirror.engine.codec.ByteWriter;

/**
 * Encodes the {@link ChangeBatch#isScoped() scoped} batches, which nodes derive for partial
 * mirrors. Their history hashes are masked.
 */
public final class ScopedBatches {
  private ScopedBatches() {}

  /** Returns a batch without commits, which only takes a replica to a later revision. */
  public static ChangeBatch createAdvance(
      long baseRevision, long baseHistoryHash, long revision, long historyHash) {
    if (revision <= baseRevision) {
      throw new IllegalArgumentException(
          "revision " + revision + " is not above baseRevision " + baseRevision);
    }
    ByteWriter writer = new ByteWriter();
    writeHeader(writer, baseRevision, baseHistoryHash, historyHash);
    endCommits(writer, revision - baseRevision, 0);
    return finishBatch(writer);
  }

  /** Starts a batch. Its commits, {@link #endCommits} and its origins follow. */
  static void writeHeader(
      ByteWriter writer, long baseRevision, long baseHistoryHash, long historyHash) {
    writer.writeByte(ChangeBatch.FORMAT_VERSION_SCOPED).writeLong(historyHash);
    writer.writeLong(baseHistoryHash).writeLong(baseRevision).writeInt(0).writeInt(0).writeLong(0);
  }

  static void endCommits(ByteWriter writer, long revisionCount, int commitCount) {
    writer.setInt(ChangeBatch.COMMIT_COUNT_OFFSET, commitCount);
    writer.setInt(ChangeBatch.COMMIT_BYTES_OFFSET, writer.getSize() - ChangeBatch.HEADER_BYTES);
    writer.setLong(ChangeBatch.HEADER_BYTES, revisionCount - commitCount);
  }

  static ChangeBatch finishBatch(ByteWriter writer) {
    writer.writeLong(ChangeBatch.computeChecksum(writer.getBuffer(), writer.getSize()));
    return new ChangeBatch(writer.toByteArray());
  }
}
