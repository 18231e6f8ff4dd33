package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import java.util.List;

/**
 * The revisions that a vouch skipped, both bounds excluded. The store has no commit with such a
 * revision, so any commit that had one is lost.
 */
public record SkippedRange(long afterRevision, long beforeRevision) {
  public static SkippedRange readFrom(ByteReader reader) {
    return new SkippedRange(reader.readVarLong(), reader.readVarLong());
  }

  public static boolean isLost(long revision, List<SkippedRange> ranges) {
    for (int index = 0; index < ranges.size(); index++) {
      SkippedRange range = ranges.get(index);
      if (revision > range.afterRevision && revision < range.beforeRevision) {
        return true;
      }
    }
    return false;
  }

  /** Returns the refusal of an operation that depends on {@code lostRevision}. */
  public static Failure createRefusal(long lostRevision) {
    return new Failure(
        ErrorCode.HISTORY_MISMATCH, "a vouch has lost the commit of revision " + lostRevision);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(afterRevision).writeVarLong(beforeRevision);
  }
}
