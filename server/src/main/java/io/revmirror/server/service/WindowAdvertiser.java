package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitWindow;
import io.revmirror.protocol.runtime.Connection;

/** Keeps one client's {@link CommitWindow} current. Confined to the loop of its connection. */
final class WindowAdvertiser {
  /** A client shortens its deadlines by a part of the clock reading's age. */
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Connection connection;
  private final long clientId;
  private final WindowAllocator allocator;
  private CommitWindow advertised = new CommitWindow(CommitWindow.MAX_SIZE, 0);

  WindowAdvertiser(Connection connection, long clientId, WindowAllocator allocator) {
    this.connection = connection;
    this.clientId = clientId;
    this.allocator = allocator;
  }

  void onConnected(long nowNanos) {
    advertiseWindow(advertised.size(), nowNanos);
  }

  /** The refusal of an expired request follows a new clock reading, which lets it be repeated. */
  void onRequest(Admission admission, long nowNanos) {
    int size =
        admission.isBusy()
            ? allocator.allocateWindow(clientId, admission.hasBacklog(), nowNanos)
            : advertised.size();
    if (size != advertised.size()
        || admission.isExpired(nowNanos)
        || nowNanos - advertised.clockNanos() > REFRESH_INTERVAL_NANOS) {
      advertiseWindow(size, nowNanos);
    }
  }

  private void advertiseWindow(int size, long nowNanos) {
    advertised = new CommitWindow(size, nowNanos);
    connection.send(Connection.PUSH_REQUEST_ID, advertised);
  }
}
