package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.WireVersion;

/**
 * The part of a {@link CommitRequest} that answers the node's {@link CommitWindow}.
 *
 * @param deadlineNanos the time on the node's clock from which it must not accept the commit
 * @param isBusy whether the sender has at least {@link #BUSY_TRANSACTION_COUNT} transactions in its
 *     window, or uses half of a smaller limit of its own. Only such a client has its window
 *     adjusted, and is sent {@link CommitDeferred}.
 * @param hasBacklog whether the sender's window is too small for its load, so that its transactions
 *     keep waiting. It then gets a larger share. Before 0.7.0 it is not sent, and equals {@code
 *     isBusy}.
 */
public record Admission(long deadlineNanos, boolean isBusy, boolean hasBacklog) {
  /** Below the smallest window, so that deferred commits without a notice never fill one. */
  public static final int BUSY_TRANSACTION_COUNT = CommitWindow.MIN_SIZE / 2;

  public boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  static Admission readFrom(ByteReader reader, WireVersion version) {
    long deadlineNanos = reader.readLong();
    boolean isBusy = reader.readBoolean();
    return new Admission(
        deadlineNanos,
        isBusy,
        version.isAtLeast(WireVersion.V0_7_0) ? reader.readBoolean() : isBusy);
  }

  void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeLong(deadlineNanos).writeBoolean(isBusy);
    if (version.isAtLeast(WireVersion.V0_7_0)) {
      writer.writeBoolean(hasBacklog);
    }
  }
}
