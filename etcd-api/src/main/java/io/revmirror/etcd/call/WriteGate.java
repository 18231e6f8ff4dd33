package io.revmirror.etcd.call;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.util.AttributeKey;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives each write of one connection the deadline by which a leader must accept it. Confined to the
 * loop of the channel.
 *
 * <p>Safety: a gRPC timeout is relative, so a request does not show its age. But frames arrive in
 * order.
 *
 * <ul>
 *   <li>A call that follows the acknowledgment of a PING started after this node sent that PING, so
 *       its timeout counts from then.
 *   <li>If a PING has been acknowledged and a call is not canceled, then at some moment after this
 *       node sent that PING, the client was alive and had not given up the call.
 * </ul>
 *
 * <p>Every write needs a recent PING of the second kind. Without a recent one of the first kind,
 * its timeout counts from one round trip before its arrival. Accepting a connection proves nothing:
 * its first request may have waited in a proxy or in the listen backlog.
 */
final class WriteGate extends Http2FrameListenerDecorator {
  private static final AttributeKey<WriteGate> KEY = AttributeKey.valueOf("write-gate");
  private static final long MAX_PING_AGE_NANOS = SECONDS.toNanos(1);

  /** The time after a PING by which a write is accepted, whatever its timeout. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(10);

  /** Stands for a missing timeout, and bounds longer ones so that sums do not overflow. */
  private static final long MAX_TIMEOUT_NANOS = DAYS.toNanos(1);

  private static final long REFRESH_DURATION_NANOS = SECONDS.toNanos(60);
  private static final long MIN_REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_PING_COUNT = 8;

  /** Differs from the payloads of gRPC's own pings. */
  private static final long PING_PAYLOAD = 0x7265766d6972726fL;

  /**
   * The arrival of the headers of a call.
   *
   * @param priorPingNanos when the last PING that had been acknowledged by then was sent
   */
  record Arrival(long arrivalNanos, long priorPingNanos) {}

  private record PendingWrite(
      Context callContext,
      Arrival arrival,
      long timeoutNanos,
      CompletableFuture<Deadline> admission) {}

  private final ChannelHandlerContext context;
  private final Http2ConnectionHandler handler;
  private final Set<PendingWrite> pendingWrites = new LinkedHashSet<>();
  private final Queue<Long> unacknowledgedPingNanos = new ArrayDeque<>();
  private long acknowledgedPingNanos = System.nanoTime() - 2 * MAX_TIMEOUT_NANOS;
  private long lastRoundTripNanos;

  /** The lower of the last two round trips, so that one late acknowledgment does not raise it. */
  private long roundTripNanos;

  private long lastWriteNanos;
  private long lastTimeoutNanos;
  private boolean isRefreshScheduled;

  private WriteGate(ChannelHandlerContext context, Http2ConnectionHandler handler) {
    super(handler.decoder().frameListener());
    this.context = context;
    this.handler = handler;
  }

  static WriteGate getOrInstall(ChannelHandlerContext context, Http2ConnectionHandler handler) {
    WriteGate gate = context.channel().attr(KEY).get();
    if (gate == null) {
      gate = new WriteGate(context, handler);
      handler.decoder().frameListener(gate);
      context.channel().attr(KEY).set(gate);
    }
    return gate;
  }

  Arrival recordArrival() {
    return new Arrival(System.nanoTime(), acknowledgedPingNanos);
  }

  /**
   * The future yields the deadline once the write may execute, and fails if its call is canceled
   * before.
   */
  CompletableFuture<Deadline> admitWrite(Arrival arrival, Context callContext) {
    Deadline deadline = callContext.getDeadline();
    lastWriteNanos = System.nanoTime();
    lastTimeoutNanos =
        deadline == null
            ? MAX_TIMEOUT_NANOS
            : Math.min(MAX_TIMEOUT_NANOS, deadline.timeRemaining(NANOSECONDS))
                + lastWriteNanos
                - arrival.arrivalNanos();
    PendingWrite write =
        new PendingWrite(callContext, arrival, lastTimeoutNanos, new CompletableFuture<>());
    if (lastWriteNanos - acknowledgedPingNanos
        >= Math.min(MAX_PING_AGE_NANOS / 2, lastTimeoutNanos / 4)) {
      sendPingUnlessInFlight(); // Early, so that a connection that keeps writing never waits.
    }
    if (!tryAdmitWrite(write)) {
      pendingWrites.add(write);
      callContext.addListener(_ -> discardWrite(write), context.executor());
      sendPingUnlessInFlight();
    }
    return write.admission();
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext readContext, long payload) throws Http2Exception {
    if (payload != PING_PAYLOAD || unacknowledgedPingNanos.isEmpty()) {
      super.onPingAckRead(readContext, payload);
      return;
    }
    acknowledgedPingNanos = unacknowledgedPingNanos.remove();
    long sampleNanos = System.nanoTime() - acknowledgedPingNanos;
    roundTripNanos = Math.min(sampleNanos, lastRoundTripNanos);
    lastRoundTripNanos = sampleNanos;
    for (PendingWrite write : List.copyOf(pendingWrites)) {
      if (tryAdmitWrite(write)) {
        pendingWrites.remove(write);
      }
    }
    if (!pendingWrites.isEmpty()) {
      sendPingUnlessInFlight();
    }
    scheduleRefresh();
  }

  private boolean tryAdmitWrite(PendingWrite write) {
    long nowNanos = System.nanoTime();
    long pingAgeNanos = nowNanos - acknowledgedPingNanos;
    if (pingAgeNanos >= Math.max(MAX_PING_AGE_NANOS, 2 * roundTripNanos)
        || write.callContext().isCancelled()) {
      return false;
    }
    long timeoutNanos = write.timeoutNanos();
    long remainingNanos = write.arrival().priorPingNanos() - nowNanos + timeoutNanos;
    if (remainingNanos <= Math.max(0, timeoutNanos - roundTripNanos) / 2) {
      if (acknowledgedPingNanos == write.arrival().priorPingNanos()
          || pingAgeNanos >= timeoutNanos / 2) {
        return false;
      }
      remainingNanos =
          write.arrival().arrivalNanos()
              - nowNanos
              - Math.min(lastRoundTripNanos, timeoutNanos / 4)
              + timeoutNanos;
    }
    return write
        .admission()
        .complete(
            Deadline.after(Math.min(remainingNanos, MAX_DELAY_NANOS - pingAgeNanos), NANOSECONDS));
  }

  private void discardWrite(PendingWrite write) {
    if (pendingWrites.remove(write)) {
      write.admission().completeExceptionally(Status.CANCELLED.asRuntimeException());
    }
  }

  /** Keeps pinging a client whose timeout leaves no time for a PING after its request. */
  private void scheduleRefresh() {
    if (!isRefreshScheduled
        && lastRoundTripNanos > lastTimeoutNanos / 3
        && System.nanoTime() - lastWriteNanos < REFRESH_DURATION_NANOS
        && unacknowledgedPingNanos.size() < MAX_PING_COUNT) {
      isRefreshScheduled = true;
      var _ =
          context
              .executor()
              .schedule(
                  this::refreshPing,
                  Math.max(MIN_REFRESH_INTERVAL_NANOS, lastRoundTripNanos / MAX_PING_COUNT),
                  NANOSECONDS);
    }
  }

  private void refreshPing() {
    isRefreshScheduled = false;
    if (context.channel().isActive()) {
      sendPing();
      scheduleRefresh();
    }
  }

  private void sendPingUnlessInFlight() {
    if (unacknowledgedPingNanos.isEmpty()) {
      sendPing();
    }
  }

  private void sendPing() {
    unacknowledgedPingNanos.add(System.nanoTime());
    var _ = handler.encoder().writePing(context, false, PING_PAYLOAD, context.newPromise());
    context.flush();
  }
}
