package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.cluster.LinkProbe;
import io.revmirror.protocol.cluster.LinkProbeReply;
import io.revmirror.protocol.delay.RecentLatencies;
import io.revmirror.protocol.rpc.RpcConnection;
import org.jspecify.annotations.Nullable;

/**
 * The network's round trip to one node, and whether that node has room for a stream. A {@code
 * DelayProbe} cannot tell a local replica from a distant follower, because each crosses once to the
 * leader. Loop-confined.
 */
final class LinkDistance {
  static final long UNKNOWN_NANOS = Long.MAX_VALUE;

  private static final int SAMPLE_COUNT = 4;
  private static final long INTERVAL_NANOS = SECONDS.toNanos(5);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long MIN_VALIDITY_NANOS = SECONDS.toNanos(20);
  private static final long MAX_VALIDITY_NANOS = MINUTES.toNanos(10);

  private final ClientContext context;
  private final Runnable changeHandler;
  private final long createdNanos;
  private final RecentLatencies roundTrips = new RecentLatencies(SAMPLE_COUNT);
  private boolean hasSample;
  private boolean isProbing;
  private long nextProbeNanos;
  private long expiryNanos;
  private boolean hasFreeSlot = true;
  private @Nullable RpcConnection slotHolder;

  LinkDistance(ClientContext context, Runnable changeHandler) {
    this.context = context;
    this.changeHandler = changeHandler;
    createdNanos = context.getNanoTime();
    nextProbeNanos = createdNanos;
    expiryNanos = createdNanos;
  }

  /** Returns the least recent round trip, which excludes queues and pauses. */
  long getNanos() {
    return hasSample ? roundTrips.getPercentileNanos(0) : UNKNOWN_NANOS;
  }

  /** The first samples expire early, because a starting process may have inflated them all. */
  boolean isOutdated() {
    return !roundTrips.isFull() || context.hasPassed(expiryNanos);
  }

  boolean hasRoom() {
    return hasFreeSlot || (slotHolder != null && slotHolder.isOpen());
  }

  /**
   * Each probe but the first has a random delay. Clients that start together tick together, so
   * their probes would otherwise queue at the node every time, and inflate all samples.
   */
  void probeIfDue(RpcConnection connection) {
    if (isProbing || (roundTrips.isFull() && !context.hasPassed(nextProbeNanos))) {
      return;
    }
    isProbing = true;
    if (hasSample) {
      long delayNanos = context.getEnvironment().getRandom().nextLong(ClientContext.TICK_NANOS);
      context.getLoop().schedule(delayNanos, () -> sendProbe(connection));
    } else {
      sendProbe(connection);
    }
  }

  /** {@code stream} must have a subscription. */
  void claimSlot(RpcConnection stream) {
    Futures.handleReply(
        stream.call(new LinkProbe(true), LinkProbeReply.class, TIMEOUT_NANOS),
        reply -> {
          slotHolder = reply.hasRoom() ? stream : null;
          hasFreeSlot &= reply.hasRoom();
        },
        _ -> {});
  }

  private void sendProbe(RpcConnection connection) {
    long sentNanos = context.getNanoTime();
    nextProbeNanos = sentNanos + INTERVAL_NANOS;
    Futures.addCallback(
        connection.call(new LinkProbe(false), LinkProbeReply.class, TIMEOUT_NANOS),
        (reply, _) -> {
          isProbing = false;
          if (reply != null) {
            hasFreeSlot = reply.hasRoom();
            addSample(sentNanos);
          }
        });
  }

  private void addSample(long sentNanos) {
    long nowNanos = context.getNanoTime();
    roundTrips.addSample(nowNanos - sentNanos);
    expiryNanos =
        nowNanos
            + Math.clamp(4 * (nowNanos - createdNanos), MIN_VALIDITY_NANOS, MAX_VALIDITY_NANOS);
    if (!hasSample) {
      hasSample = true;
      changeHandler.run();
    }
  }
}
