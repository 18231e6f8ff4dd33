package io.revmirror.raft.model;

import java.nio.ByteBuffer;

/**
 * What the winner of a {@code vouch} of 0.5.0 knew about its log. Only stored data has one, and a
 * leader completes its skip of revisions. The winner committed its whole log, although a lost
 * leader of a term above {@code lastTerm} may have replaced the commits after {@code
 * committedRevision}.
 *
 * @param minRevision the revision that the state machine must reach before it accepts commits,
 *     because the vouch may have lost lower ones
 * @param committedRevision the highest revision that was known to be committed
 * @param lastTerm the term of the last entry
 * @param hasIntactMajority whether a majority voted with undamaged disks, so that no commit was
 *     replaced unless one of those disks was rolled back
 */
public record VouchedLog(
    long minRevision, long committedRevision, long lastTerm, boolean hasIntactMajority) {
  /** The value in a cluster that was never vouched for. */
  public static final VouchedLog NONE = new VouchedLog(0, 0, 0, true);

  private static final long MIN_VOUCHED_TERM = 1_000_000_000;

  /** Terms that are this far apart are taken to belong to different vouches. */
  private static final long MIN_TERM_SEPARATION = 100;

  static final int MAX_ENCODED_BYTES = 3 * Long.BYTES + 1;

  /** Returns whether {@code logTerm} follows a vouch, and {@code term} is that of a higher one. */
  public static boolean isOfHigherVouch(long term, long logTerm) {
    return logTerm >= MIN_VOUCHED_TERM && term - logTerm >= MIN_TERM_SEPARATION;
  }

  static VouchedLog readFrom(ByteBuffer buffer) {
    long minRevision = buffer.getLong();
    return minRevision == 0
        ? NONE
        : new VouchedLog(minRevision, buffer.getLong(), buffer.getLong(), buffer.get() != 0);
  }

  void writeTo(ByteBuffer buffer) {
    buffer.putLong(minRevision);
    if (minRevision != 0) {
      buffer.putLong(committedRevision).putLong(lastTerm).put((byte) (hasIntactMajority ? 1 : 0));
    }
  }
}
