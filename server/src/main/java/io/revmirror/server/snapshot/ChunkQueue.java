package io.revmirror.server.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.transfer.BandwidthBudget;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases chunk requests at the rate of the bandwidth budget, oldest download first. With equal
 * shares all downloads would finish at the end; this way the mean finishes in half the time.
 * Confined to the storage loop.
 */
final class ChunkQueue {
  private static final int MAX_QUEUE_LENGTH = 16_384;

  /** Enough to fill a link although each read waits for two threads. Fewer than the readers. */
  private static final int MAX_ACTIVE_READS = 4;

  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);
  private static final long STALL_NANOS = SECONDS.toNanos(5);

  private static final long EXPIRY_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final int EXPIRY_CHECKS_PER_LOG_LINE = 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkQueue.class);

  /** Answers released requests. */
  @FunctionalInterface
  interface Server {
    /** Returns the size of the read that it started, or 0 if it answered without one. */
    int serveRequest(QueuedChunkRequest request);
  }

  private final Environment environment;
  private final EventLoop loop;
  private final BandwidthBudget budget;
  private final Server server;
  private final Queue<QueuedChunkRequest> requests =
      new PriorityQueue<>(
          Comparator.comparingLong(
                  (QueuedChunkRequest queued) -> queued.request().startTimeMillis())
              .thenComparingLong(QueuedChunkRequest::arrivalNanos));
  private final AtomicInteger activeReadCount = new AtomicInteger();
  private volatile long progressNanos;
  private boolean isWaitingForBudget;
  private boolean isExpiryScheduled;
  private long expiryCheckCount;

  ChunkQueue(Environment environment, EventLoop loop, BandwidthBudget budget, Server server) {
    this.environment = environment;
    this.loop = loop;
    this.budget = budget;
    this.server = server;
  }

  void addRequest(QueuedChunkRequest request) {
    if (requests.size() >= MAX_QUEUE_LENGTH) {
      refuseRequest(request);
    } else {
      requests.add(request);
      releaseRequests();
    }
  }

  /** Reports the end of a read that {@link Server#serveRequest} started. */
  void finishRead() {
    progressNanos = environment.nanoTime();
    activeReadCount.decrementAndGet();
    releaseRequests();
  }

  /** Returns whether the disk has finished none of its reads for a chunk timeout. Thread-safe. */
  boolean isStalled() {
    return activeReadCount.get() > 0 && environment.nanoTime() - progressNanos >= STALL_NANOS;
  }

  private void releaseRequests() {
    while (!requests.isEmpty() && activeReadCount.get() < MAX_ACTIVE_READS && !isWaitingForBudget) {
      long delayNanos = budget.pollDelayNanos();
      if (delayNanos > 0) {
        isWaitingForBudget = true;
        loop.schedule(delayNanos, this::onBudgetAvailable);
        break;
      }
      int readBytes = server.serveRequest(requests.remove());
      if (readBytes > 0) {
        if (activeReadCount.get() == 0) {
          progressNanos = environment.nanoTime();
        }
        activeReadCount.incrementAndGet();
        budget.chargeBytes(readBytes);
      }
    }
    if (!requests.isEmpty() && !isExpiryScheduled) {
      isExpiryScheduled = true;
      loop.schedule(EXPIRY_INTERVAL_NANOS, this::refuseOverdueRequests);
    }
  }

  private void onBudgetAvailable() {
    isWaitingForBudget = false;
    releaseRequests();
  }

  /** Refuses long-waiting requests, so that their senders can tell a busy node from a dead one. */
  private void refuseOverdueRequests() {
    isExpiryScheduled = false;
    if (++expiryCheckCount % EXPIRY_CHECKS_PER_LOG_LINE == 0) {
      LOGGER.info("{} chunk requests wait for bandwidth: {}", requests.size(), budget);
    }
    long nowNanos = environment.nanoTime();
    Predicate<QueuedChunkRequest> isOverdue =
        request -> nowNanos - request.arrivalNanos() > MAX_WAIT_NANOS;
    requests.stream().filter(isOverdue).forEach(ChunkQueue::refuseRequest);
    requests.removeIf(isOverdue);
    releaseRequests();
  }

  private static void refuseRequest(QueuedChunkRequest request) {
    request.sendReply(
        new Failure(
            ErrorCode.OVERLOADED, "older downloads are using this node's snapshot bandwidth"));
  }
}
