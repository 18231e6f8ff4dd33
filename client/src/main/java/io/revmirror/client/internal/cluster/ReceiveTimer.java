package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.protocol.rpc.RpcConnection;

/**
 * Times out a connection that receives nothing, not even part of a message, and so may be
 * half-open. It counts ticks instead of time, which excludes a pause of this process.
 * Loop-confined.
 */
public final class ReceiveTimer {
  private static final long HEARTBEAT_TICKS = SECONDS.toNanos(2) / ClientContext.TICK_NANOS;

  /** Leaves 3 s for the reply to a heartbeat, which a node without a leader refuses after 2 s. */
  private static final long TIMEOUT_TICKS = SECONDS.toNanos(5) / ClientContext.TICK_NANOS;

  private final RpcConnection connection;
  private long messageCount;
  private long idleTicks;
  private boolean hasStartedGracePeriod;

  public ReceiveTimer(RpcConnection connection) {
    this.connection = connection;
  }

  public void countTick() {
    idleTicks = hasNewInput() ? 0 : idleTicks + 1;
    hasStartedGracePeriod &= idleTicks > 0;
    messageCount = connection.getReceivedMessageCount();
  }

  public boolean isSilent() {
    return idleTicks >= TIMEOUT_TICKS && !hasNewInput();
  }

  /** Returns whether nothing has arrived since before the last tick. */
  boolean isIdle() {
    return idleTicks > 0 && !hasNewInput();
  }

  /** Returns true for one tick of each idle period. */
  boolean isHeartbeatDue() {
    return idleTicks == HEARTBEAT_TICKS;
  }

  /** Returns true for the first call in each period of silence. */
  boolean tryStartGracePeriod() {
    boolean isFirstCall = isSilent() && !hasStartedGracePeriod;
    hasStartedGracePeriod |= isFirstCall;
    return isFirstCall;
  }

  private boolean hasNewInput() {
    return connection.getReceivedMessageCount() != messageCount
        || connection.isReceivingMessage(2 * ClientContext.TICK_NANOS);
  }
}
