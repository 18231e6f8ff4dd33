package io.revmirror.server.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.snapshot.BandwidthBudget;
import io.revmirror.protocol.snapshot.ClientPing;
import io.revmirror.protocol.snapshot.DelayBaseline;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Gives the budget the round trips to serving mirrors and other reading clients, in turn. They
 * cross queues that pings between nodes do not, such as that of a link between the store and the
 * applications. State is confined to the storage loop; public methods are thread-safe.
 */
public final class ClientPinger {
  private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long IDLE_PING_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A mirror that is silent for longer does not serve. */
  private static final long PING_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  private static final class Target {
    private final Connection connection;
    private final DelayBaseline baseline = new DelayBaseline();
    private boolean isPingOutstanding;
    private long pingSentNanos;
    private long roundTripNanos;

    private Target(Connection connection) {
      this.connection = connection;
    }
  }

  private final LongSupplier nanoClock;
  private final EventLoop loop;
  private final BandwidthBudget budget;
  private final Map<Connection, Target> targets = new HashMap<>();
  private final Queue<Target> pingOrder = new ArrayDeque<>();
  private boolean isTimerSet;

  ClientPinger(LongSupplier nanoClock, EventLoop loop, BandwidthBudget budget) {
    this.nanoClock = nanoClock;
    this.loop = loop;
    this.budget = budget;
  }

  /** Starts pinging the client of {@code connection}. */
  public void addClient(Connection connection) {
    loop.execute(
        () -> {
          Target target = new Target(connection);
          targets.put(connection, target);
          pingOrder.add(target);
          if (!isTimerSet) {
            sendNextPing();
          }
        });
  }

  public void removeClient(Connection connection) {
    loop.execute(() -> pingOrder.remove(targets.remove(connection)));
  }

  /** Takes a client's answer. One that answers no ping is ignored. */
  public void recordEcho(Connection connection) {
    long receivedNanos = nanoClock.getAsLong();
    loop.execute(
        () -> {
          Target target = targets.get(connection);
          if (target != null && target.isPingOutstanding) {
            target.isPingOutstanding = false;
            target.roundTripNanos = Math.max(0, receivedNanos - target.pingSentNanos);
            addRoundTrip(target, target.roundTripNanos);
          }
        });
  }

  private void addRoundTrip(Target target, long roundTripNanos) {
    if (roundTripNanos < PING_TIMEOUT_NANOS) {
      budget.addRemoteRoundTrip(target.baseline, roundTripNanos);
    }
  }

  private void sendPing(Target target) {
    long nowNanos = nanoClock.getAsLong();
    if (!target.isPingOutstanding) {
      target.isPingOutstanding = true;
      target.pingSentNanos = nowNanos;
      target.connection.send(Connection.PUSH_REQUEST_ID, new ClientPing());
    } else if (nowNanos - target.pingSentNanos > target.roundTripNanos) {
      addRoundTrip(target, nowNanos - target.pingSentNanos);
    }
  }

  private void sendNextPing() {
    Target target = pingOrder.poll();
    if (target != null) {
      pingOrder.add(target);
      sendPing(target);
    }
    isTimerSet = !targets.isEmpty();
    if (isTimerSet) {
      loop.schedule(
          budget.isIdle() ? IDLE_PING_INTERVAL_NANOS : PING_INTERVAL_NANOS, this::sendNextPing);
    }
  }
}
