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
import java.util.function.Supplier;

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
 * <p>Every write needs a recent PING of the second kind. Its timeout counts from the last one of
 * the first kind. If that leaves no time, it counts from one round trip before the arrival, which
 * is late if the network delayed the request. The same holds after a first deadline that left less
 * than about half of the timeout, once a later PING has been acknowledged. Accepting a connection
 * proves nothing: its first request may have waited in a proxy or in the listen backlog.
 *
 * <p>{@link ConnectionPinger} keeps the last PING of the first kind recent, unless the network or
 * the client stalls. {@link Http2Call} refuses a write that arrives after such a stall if its
 * client repeats it, because the repetition has a current timeout.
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

  /** Exceeds the 300 ms by which the conversion to the leader's clock can move a time back. */
  private static final long SEND_TIME_MARGIN_NANOS = MILLISECONDS.toNanos(500);

  /** Differs from the payloads of gRPC's own pings. */
  static final long PING_PAYLOAD = 0x7265766d6972726fL;

  /**
   * The arrival of the headers of a call.
   *
   * @param priorPingNanos when the last PING that had been acknowledged by then was sent
   * @param stallNanos for how long the acknowledgment of the next PING had been overdue, or 0
   * @param expectedNanos by when the call would have arrived if neither the network, the client nor
   *     this node had stalled since that PING
   */
  record Arrival(long arrivalNanos, long priorPingNanos, long stallNanos, long expectedNanos) {

    /**
     * Returns a time by which a call that began this stall had been sent.
     *
     * @param acknowledgesWhileIdle false if an overdue PING may mean that the client was idle
     */
    long estimateSendNanos(boolean acknowledgesWhileIdle) {
      return (acknowledgesWhileIdle ? expectedNanos : arrivalNanos) + SEND_TIME_MARGIN_NANOS;
    }
  }

  /** A periodic PING measures no round trip, because an idle client may not read its socket. */
  private record Ping(long sendNanos, boolean isPeriodic) {}

  /** {@code minPingNanos} is when the oldest PING that can show a waiting client was sent. */
  private record PendingWrite(
      Context callContext,
      Arrival arrival,
      long timeoutNanos,
      long minPingNanos,
      boolean isRenewal,
      CompletableFuture<WriteAdmission> admission) {}

  private final ChannelHandlerContext context;
  private final Http2ConnectionHandler handler;
  private final Deadline.Ticker ticker;
  private final Set<PendingWrite> pendingWrites = new LinkedHashSet<>();
  private final Queue<Ping> unacknowledgedPings = new ArrayDeque<>();
  private long acknowledgedPingNanos;
  private boolean hasAcknowledgedPing;
  private boolean isPeriodicPingDue;
  private long pingIntervalNanos;
  private long lastRoundTripNanos;

  /** The lower of the last two round trips, so that one late acknowledgment does not raise it. */
  private long roundTripNanos;

  private long lastWriteNanos;
  private long lastTimeoutNanos;
  private boolean isRefreshScheduled;

  WriteGate(ChannelHandlerContext context, Http2ConnectionHandler handler, Deadline.Ticker ticker) {
    super(handler.decoder().frameListener());
    this.context = context;
    this.handler = handler;
    this.ticker = ticker;
    acknowledgedPingNanos = ticker.nanoTime() - 2 * MAX_TIMEOUT_NANOS;
  }

  static WriteGate getOrInstall(ChannelHandlerContext context, Http2ConnectionHandler handler) {
    WriteGate gate = context.channel().attr(KEY).get();
    if (gate == null) {
      gate = new WriteGate(context, handler, Deadline.getSystemTicker());
      handler.decoder().frameListener(gate);
      context.channel().attr(KEY).set(gate);
    }
    return gate;
  }

  Arrival recordArrival() {
    long nowNanos = ticker.nanoTime();
    Ping oldest = unacknowledgedPings.peek();
    long stallNanos = oldest == null ? 0 : nowNanos - oldest.sendNanos() - 2 * lastRoundTripNanos;
    long lastContactNanos =
        hasAcknowledgedPing || oldest == null ? acknowledgedPingNanos : oldest.sendNanos();
    long silenceNanos = nowNanos - lastContactNanos - pingIntervalNanos - 2 * roundTripNanos;
    return new Arrival(
        nowNanos,
        acknowledgedPingNanos,
        Math.max(0, stallNanos),
        nowNanos - Math.max(0, silenceNanos));
  }

  void setPingIntervalNanos(long pingIntervalNanos) {
    this.pingIntervalNanos = pingIntervalNanos;
  }

  /** Returns whether a stall of over a quarter of the timeout preceded {@code arrival}. */
  boolean isStalled(Arrival arrival, Context callContext) {
    return arrival.stallNanos() > getTimeoutNanos(arrival, callContext) / 4;
  }

  /**
   * {@code sendNanos} may precede the current time, which only makes deadlines earlier. While a
   * PING is in flight, this one waits for its acknowledgment. Calls count as delayed by a stall
   * until a PING that was sent after it has been acknowledged.
   */
  void sendPeriodicPing(long sendNanos) {
    isPeriodicPingDue = !unacknowledgedPings.isEmpty();
    if (!isPeriodicPingDue) {
      sendPing(new Ping(sendNanos, true));
    }
  }

  private long getTimeoutNanos(Arrival arrival, Context callContext) {
    Deadline deadline = callContext.getDeadline();
    return deadline == null
        ? MAX_TIMEOUT_NANOS
        : Math.min(MAX_TIMEOUT_NANOS, deadline.timeRemaining(NANOSECONDS))
            + ticker.nanoTime()
            - arrival.arrivalNanos();
  }

  /**
   * The future yields the deadline once the write may execute, and fails if its call is canceled
   * before.
   */
  CompletableFuture<WriteAdmission> admitWrite(Arrival arrival, Context callContext) {
    lastWriteNanos = ticker.nanoTime();
    lastTimeoutNanos = getTimeoutNanos(arrival, callContext);
    PendingWrite write =
        new PendingWrite(
            callContext,
            arrival,
            lastTimeoutNanos,
            arrival.priorPingNanos() + 1,
            false,
            new CompletableFuture<>());
    if (lastWriteNanos - acknowledgedPingNanos
        >= Math.min(MAX_PING_AGE_NANOS / 2, lastTimeoutNanos / 4)) {
      sendPingUnlessInFlight(); // Early, so that a connection that keeps writing never waits.
    }
    if (!tryAdmitWrite(write)) {
      waitForPing(write);
    }
    return write.admission();
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext readContext, long payload) throws Http2Exception {
    if (payload != PING_PAYLOAD || unacknowledgedPings.isEmpty()) {
      super.onPingAckRead(readContext, payload);
      return;
    }
    Ping ping = unacknowledgedPings.remove();
    acknowledgedPingNanos = ping.sendNanos();
    hasAcknowledgedPing = true;
    if (!ping.isPeriodic()) {
      long sampleNanos = ticker.nanoTime() - acknowledgedPingNanos;
      roundTripNanos = Math.min(sampleNanos, lastRoundTripNanos);
      lastRoundTripNanos = sampleNanos;
    }
    for (PendingWrite write : List.copyOf(pendingWrites)) {
      if (tryAdmitWrite(write)) {
        pendingWrites.remove(write);
      }
    }
    if (!pendingWrites.isEmpty()) {
      sendPingUnlessInFlight();
    }
    if (isPeriodicPingDue) {
      sendPeriodicPing(ticker.nanoTime());
    }
    scheduleRefresh();
  }

  private boolean tryAdmitWrite(PendingWrite write) {
    long nowNanos = ticker.nanoTime();
    long pingAgeNanos = nowNanos - acknowledgedPingNanos;
    if (pingAgeNanos >= Math.max(MAX_PING_AGE_NANOS, 2 * roundTripNanos)
        || write.callContext().isCancelled()) {
      return false;
    }
    long timeoutNanos = write.timeoutNanos();
    long remainingNanos = write.arrival().priorPingNanos() - nowNanos + timeoutNanos;
    Supplier<CompletableFuture<WriteAdmission>> renewal = null;
    if (remainingNanos <= 0 || write.isRenewal()) {
      if (acknowledgedPingNanos - write.minPingNanos() < 0 || pingAgeNanos >= timeoutNanos / 2) {
        return false;
      }
      remainingNanos =
          write.arrival().arrivalNanos()
              - nowNanos
              - Math.min(lastRoundTripNanos + write.arrival().stallNanos(), timeoutNanos / 4)
              + timeoutNanos;
    } else if (remainingNanos <= Math.max(0, timeoutNanos - roundTripNanos) / 2) {
      renewal = () -> renewAdmission(write);
    }
    long delayNanos = Math.min(remainingNanos, MAX_DELAY_NANOS - pingAgeNanos);
    return write
        .admission()
        .complete(new WriteAdmission(Deadline.after(delayNanos, NANOSECONDS, ticker), renewal));
  }

  /** Thread-safe. */
  private CompletableFuture<WriteAdmission> renewAdmission(PendingWrite expired) {
    PendingWrite write =
        new PendingWrite(
            expired.callContext(),
            expired.arrival(),
            expired.timeoutNanos(),
            ticker.nanoTime(),
            true,
            new CompletableFuture<>());
    context.executor().execute(() -> waitForPing(write));
    return write.admission();
  }

  private void waitForPing(PendingWrite write) {
    pendingWrites.add(write);
    write.callContext().addListener(_ -> discardWrite(write), context.executor());
    sendPingUnlessInFlight();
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
        && ticker.nanoTime() - lastWriteNanos < REFRESH_DURATION_NANOS
        && unacknowledgedPings.size() < MAX_PING_COUNT) {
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
      sendPing(new Ping(ticker.nanoTime(), false));
      scheduleRefresh();
    }
  }

  void sendPingUnlessInFlight() {
    if (unacknowledgedPings.stream().allMatch(Ping::isPeriodic)) {
      sendPing(new Ping(ticker.nanoTime(), false));
    }
  }

  private void sendPing(Ping ping) {
    unacknowledgedPings.add(ping);
    var _ = handler.encoder().writePing(context, false, PING_PAYLOAD, context.newPromise());
    context.flush();
  }
}
