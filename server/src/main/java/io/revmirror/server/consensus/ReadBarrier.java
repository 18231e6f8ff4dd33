package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays a read until the replica holds every commit that was acknowledged before the read began.
 *
 * <p>A read first waits for a commit index that a majority confirmed after its arrival (ReadIndex),
 * and then for this node to publish that index. No clock takes part in that argument. Each caller
 * bounds its outstanding reads, and a timeout bounds how long each stays queued.
 */
public final class ReadBarrier {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long READINESS_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private record Read(
      long id, long deadlineNanos, Runnable onCurrent, Consumer<Failure> onFailure) {}

  private record ConfirmedRead(Read read, long index) {}

  private final NodeContext context;
  private final RaftNode raft;
  private final Runnable drainScheduler;
  private final Deque<Read> unconfirmedReads = new ArrayDeque<>();
  private final Deque<ConfirmedRead> confirmedReads = new ArrayDeque<>();
  private long nextReadinessCheckNanos;
  private volatile long lastCurrentNanos;
  private volatile boolean hasCaughtUp;

  ReadBarrier(NodeContext context, RaftNode raft, Runnable drainScheduler) {
    this.context = context;
    this.raft = raft;
    this.drainScheduler = drainScheduler;
    nextReadinessCheckNanos = context.getNanoTime();
    lastCurrentNanos = nextReadinessCheckNanos - RevokedIdentities.VALIDITY_NANOS;
  }

  /** Thread-safe. Calls exactly one of the callbacks on the core loop, unless the node stops. */
  public void waitUntilCurrent(Runnable onCurrent, Consumer<Failure> onFailure) {
    context.coreLoop().execute(() -> startRead(onCurrent, onFailure));
  }

  /** Thread-safe. Returns whether a read that began in the last 2 s has succeeded. */
  public boolean isCurrent() {
    return context.getNanoTime() - lastCurrentNanos < RevokedIdentities.VALIDITY_NANOS;
  }

  /**
   * Thread-safe. Returns whether a periodic read is overdue, which precedes the end of {@link
   * #isCurrent}.
   */
  public boolean isLagging() {
    return context.getNanoTime() - lastCurrentNanos > 2 * READINESS_INTERVAL_NANOS;
  }

  /** Thread-safe. Returns whether any read has succeeded since the node started. */
  public boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  void completeReads(RaftOutput.@Nullable ReadIndex confirmation, long publishedIndex) {
    while (confirmation != null
        && !unconfirmedReads.isEmpty()
        && unconfirmedReads.getFirst().id() <= confirmation.readId()) {
      confirmedReads.addLast(
          new ConfirmedRead(unconfirmedReads.removeFirst(), confirmation.index()));
    }
    while (!confirmedReads.isEmpty() && confirmedReads.getFirst().index() <= publishedIndex) {
      Read read = confirmedReads.removeFirst().read();
      hasCaughtUp = true;
      lastCurrentNanos = read.deadlineNanos() - TIMEOUT_NANOS;
      read.onCurrent().run();
    }
  }

  /** Returns whether a read waits only for this node's replica. */
  boolean hasConfirmedReads() {
    return !confirmedReads.isEmpty();
  }

  void tick() {
    long nowNanos = context.getNanoTime();
    while (!confirmedReads.isEmpty()
        && nowNanos - confirmedReads.getFirst().read().deadlineNanos() >= 0) {
      confirmedReads.removeFirst().read().onFailure().accept(createLagFailure());
    }
    while (!unconfirmedReads.isEmpty()
        && nowNanos - unconfirmedReads.getFirst().deadlineNanos() >= 0) {
      unconfirmedReads
          .removeFirst()
          .onFailure()
          .accept(
              raft.getLeaderId() != 0 && raft.isCatchingUp()
                  ? createLagFailure()
                  : createFailure(ErrorCode.NO_QUORUM, "cannot reach a leader with a majority"));
    }
    if (raft.isVerified() && nowNanos - nextReadinessCheckNanos >= 0) {
      nextReadinessCheckNanos = nowNanos + READINESS_INTERVAL_NANOS;
      startRead(() -> {}, _ -> {});
    }
  }

  private void startRead(Runnable onCurrent, Consumer<Failure> onFailure) {
    if (!raft.isVerified()) {
      onFailure.accept(createFailure(ErrorCode.NOT_READY, "is recovering"));
      return;
    }
    unconfirmedReads.addLast(
        new Read(raft.requestRead(), context.getNanoTime() + TIMEOUT_NANOS, onCurrent, onFailure));
    drainScheduler.run();
  }

  private Failure createLagFailure() {
    return createFailure(ErrorCode.NOT_READY, "has not caught up with the leader");
  }

  private Failure createFailure(ErrorCode code, String cause) {
    return new Failure(code, "node " + context.getNodeId() + " " + cause);
  }
}
