package io.revmirror.client.internal.commit;

import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitWindow;
import io.revmirror.protocol.rpc.RpcConnection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link CommitWindow} of whichever node leads: its size, and its clock for deadlines.
 * Loop-confined.
 *
 * <p>Safety (P9): the node read its clock before this process received the reading, and the clocks'
 * rates differ by at most 2.5%. So a converted deadline passes no later than the local one.
 */
final class LeaderWindow {
  private static final int DRIFT_DIVISOR = 40;

  private record ReceivedWindow(CommitWindow advertised, long receivedNanos) {}

  private final Map<RpcConnection, ReceivedWindow> windowsByConnection = new HashMap<>();
  private final SendWindow window;

  LeaderWindow(SendWindow window) {
    this.window = window;
  }

  void recordWindow(RpcConnection source, CommitWindow advertised, long nowNanos) {
    windowsByConnection.keySet().removeIf(connection -> !connection.isOpen());
    windowsByConnection.put(source, new ReceivedWindow(advertised, nowNanos));
  }

  void followLeader(@Nullable RpcConnection leader) {
    ReceivedWindow received = windowsByConnection.get(leader);
    if (received != null) {
      window.setShare(received.advertised().size());
    }
  }

  /** Returns null until the window of {@code leader} has arrived. */
  @Nullable Admission createAdmission(
      RpcConnection leader, long deadlineNanos, TransactionSlots slots) {
    ReceivedWindow received = windowsByConnection.get(leader);
    if (received == null) {
      return null;
    }
    long intervalNanos = deadlineNanos - received.receivedNanos();
    return new Admission(
        received.advertised().clockNanos() + intervalNanos - intervalNanos / DRIFT_DIVISOR,
        slots.reportBusyState(),
        window.hasBacklog());
  }
}
