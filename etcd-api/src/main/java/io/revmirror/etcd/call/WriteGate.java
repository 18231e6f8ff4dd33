package io.revmirror.etcd.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writes of one connection from executing long after their client has timed out or died.
 * Confined to the loop of the channel.
 *
 * <p>Safety: a gRPC timeout is relative, so a request does not show its age. But frames arrive in
 * order. If a PING has been acknowledged and a call is not canceled, then at some moment after this
 * node sent that PING, the client was alive and had not given up the call. A write is admitted only
 * while that PING is recent. Accepting a connection proves nothing: its first request may have
 * waited in a proxy or in the listen backlog.
 */
final class WriteGate extends Http2FrameListenerDecorator {
  private static final long MAX_PING_AGE_NANOS = SECONDS.toNanos(1);

  /** Differs from the payloads of gRPC's own pings. */
  private static final long PING_PAYLOAD = 0x7265766d6972726fL;

  private record PendingWrite(
      Context callContext, long maxPingAgeNanos, CompletableFuture<@Nullable Void> admission) {}

  private final ChannelHandlerContext context;
  private final Http2ConnectionHandler handler;
  private final Set<PendingWrite> pendingWrites = new LinkedHashSet<>();
  private boolean isPingInFlight;
  private long lastPingNanos;
  private long acknowledgedPingNanos = System.nanoTime() - MAX_PING_AGE_NANOS;

  private WriteGate(ChannelHandlerContext context, Http2ConnectionHandler handler) {
    super(handler.decoder().frameListener());
    this.context = context;
    this.handler = handler;
  }

  static WriteGate getOrInstall(ChannelHandlerContext context, Http2ConnectionHandler handler) {
    if (handler.decoder().frameListener() instanceof WriteGate gate) {
      return gate;
    }
    WriteGate gate = new WriteGate(context, handler);
    handler.decoder().frameListener(gate);
    return gate;
  }

  /** The future completes once the write may execute, and fails if its call is canceled before. */
  CompletableFuture<@Nullable Void> admitWrite(Context callContext) {
    Deadline deadline = callContext.getDeadline();
    long maxPingAgeNanos =
        deadline == null
            ? MAX_PING_AGE_NANOS
            : Math.min(MAX_PING_AGE_NANOS, deadline.timeRemaining(NANOSECONDS) / 2);
    PendingWrite write = new PendingWrite(callContext, maxPingAgeNanos, new CompletableFuture<>());
    if (getPingAgeNanos() >= maxPingAgeNanos / 2) {
      sendPing(); // Early, so that a connection that keeps writing never waits.
    }
    if (!tryAdmitWrite(write)) {
      pendingWrites.add(write);
      callContext.addListener(_ -> discardWrite(write), context.executor());
    }
    return write.admission();
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext readContext, long payload) throws Http2Exception {
    if (payload != PING_PAYLOAD || !isPingInFlight) {
      super.onPingAckRead(readContext, payload);
      return;
    }
    isPingInFlight = false;
    acknowledgedPingNanos = lastPingNanos;
    for (PendingWrite write : List.copyOf(pendingWrites)) {
      if (tryAdmitWrite(write)) {
        pendingWrites.remove(write);
      }
    }
    if (!pendingWrites.isEmpty()) {
      sendPing();
    }
  }

  private boolean tryAdmitWrite(PendingWrite write) {
    return getPingAgeNanos() < write.maxPingAgeNanos()
        && !write.callContext().isCancelled()
        && write.admission().complete(null);
  }

  private void discardWrite(PendingWrite write) {
    if (pendingWrites.remove(write)) {
      write.admission().completeExceptionally(Status.CANCELLED.asRuntimeException());
    }
  }

  private long getPingAgeNanos() {
    return System.nanoTime() - acknowledgedPingNanos;
  }

  private void sendPing() {
    if (!isPingInFlight) {
      isPingInFlight = true;
      lastPingNanos = System.nanoTime();
      var _ = handler.encoder().writePing(context, false, PING_PAYLOAD, context.newPromise());
      context.flush();
    }
  }
}
