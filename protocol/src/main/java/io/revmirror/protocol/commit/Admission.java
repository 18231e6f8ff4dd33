package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * The part of a {@link CommitRequest} that answers the node's {@link CommitWindow}.
 *
 * @param deadlineNanos the time on the node's clock from which it must not accept the commit
 * @param isBusy whether the sender has at least {@link #BUSY_TRANSACTION_COUNT} transactions in its
 *     window, or uses half of a smaller limit of its own. Only such a client counts toward the
 *     window size, and is sent {@link CommitDeferred}.
 */
public record Admission(long deadlineNanos, boolean isBusy) {
  /** Below the smallest window, so that deferred commits without a notice never fill one. */
  public static final int BUSY_TRANSACTION_COUNT = CommitWindow.MIN_SIZE / 2;

  public boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  static Admission readFrom(ByteReader reader) {
    return new Admission(reader.readLong(), reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(deadlineNanos).writeBoolean(isBusy);
  }
}
