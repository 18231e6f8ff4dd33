package io.revmirror.server.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.stream.StreamDemand;
import io.revmirror.server.stream.ExtentCache.CachedExtent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's position in the history. It pulls batches while the subscriber is writable, from
 * memory or else from the log, through the {@link ExtentCache}. A subscriber that is not writable
 * holds neither an extent nor a queue. Confined to its loop.
 */
public final class Subscription {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** Log reads between hold renewals, which bounds the holds of one subscriber. */
  private static final int READS_PER_HOLD = 32;

  /** A subscriber that is catching up yields the loop to the others after this much. */
  private static final int MAX_BYTES_PER_TASK = 256 << 10;

  /** Below the time after which a mirror leaves a silent node. */
  private static final long MAX_BUDGET_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The coalescing interval of a partial mirror that only reads. It is half the interval of probes,
   * whose replies bring the pending changes too. See journal/wide-fleet.md.
   */
  private static final long READER_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** A subscriber with two commits in this time is no reader: its lag would cause conflicts. */
  private static final long WRITER_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /** A revision that has not arrived by then may not exist, and would end coalescing for good. */
  private static final long DEMAND_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  private record PreparedBatches(List<ChangeBatch> batches, int chargedBytes) {}

  private final ChangeFeed feed;
  private final SubscriberGroup group;
  private final BatchSubscriber subscriber;
  private final boolean isScoped;

  /** The subscriber's identity, unless it may learn when other identities commit. */
  private final @Nullable String requiredAuthor;

  private final Queue<ChangeBatch> batchesFromLog = new ArrayDeque<>();

  /** The extent that is awaited, or pinned for {@link #batchesFromLog}. */
  private @Nullable CompletableFuture<CachedExtent> extent;

  private LongConsumer deliveryListener = _ -> {};
  private long revision;
  private long deliveryNanos;

  /** Of the last delivery that was more than an advance. */
  private long changeDeliveryNanos;

  /** The feed's {@code getAppendedBytes} at the last {@link #resume}. */
  private long resumedBytes;

  // Written by the core loop.
  private volatile long ownRevision;
  private volatile long previousOwnCommitNanos;
  private long ownCommitNanos;

  // The highest and the second highest revision that the subscriber has demanded.
  private long awaitedRevision;
  private long secondAwaitedRevision;

  /** When {@code awaitedRevision} last rose. */
  private long awaitedNanos;

  private long awaitedSessionId;
  private long logReadCount;
  private long minLagRevisions = Long.MAX_VALUE;
  private boolean isSuspended;
  private boolean closed;

  Subscription(
      ChangeFeed feed,
      SubscriberGroup group,
      long afterRevision,
      BatchSubscriber subscriber,
      @Nullable String requiredAuthor) {
    this.requiredAuthor = requiredAuthor;
    this.feed = feed;
    this.group = group;
    this.revision = afterRevision;
    this.subscriber = subscriber;
    isScoped = !subscriber.getScope().isAll();
    deliveryNanos = feed.getNanoTime();
    changeDeliveryNanos = deliveryNanos - READER_INTERVAL_NANOS;
    ownCommitNanos = deliveryNanos - WRITER_TIMEOUT_NANOS;
    previousOwnCommitNanos = ownCommitNanos;
  }

  /** Delivers what is available. Call it when the subscriber has become writable again. */
  public void resume() {
    group.getLoop().checkThread();
    long feedRevision = feed.getRevision();
    resumedBytes = feed.getAppendedBytes();
    long initialSentRevision = getSentRevision();
    boolean hasLogBatches = !batchesFromLog.isEmpty();
    int deliveredBytes = 0;
    while (revision < feedRevision && !closed && !isSuspended && subscriber.isWritable()) {
      if (batchesFromLog.isEmpty()) {
        releaseExtent();
      }
      if (deliveredBytes >= MAX_BYTES_PER_TASK) {
        isSuspended = true;
        group.getLoop().execute(this::endSuspension);
        break;
      }
      ChangeBatch batch =
          batchesFromLog.isEmpty() ? feed.findRecentBatch(revision) : batchesFromLog.remove();
      if (batch == null) {
        readFromLog();
      } else {
        revision = batch.getRevision();
        deliveredBytes += batch.getBytes().length;
        subscriber.onBatch(batch);
      }
    }
    boolean hasSentChanges = getSentRevision() > initialSentRevision;
    // A subscriber that catches up from the log must see progress, or it leaves this node.
    subscriber.endDelivery(
        !closed && (hasLogBatches || getSentRevision() < Math.max(awaitedRevision, ownRevision)));
    if (!isSuspended) {
      releaseExtent();
    }
    if (getSentRevision() > initialSentRevision) {
      deliveryNanos = feed.getNanoTime();
      changeDeliveryNanos = hasSentChanges ? deliveryNanos : changeDeliveryNanos;
      deliveryListener.accept(getSentRevision());
    }
    if (revision >= feedRevision) {
      minLagRevisions = Long.MAX_VALUE;
    }
  }

  /** Sets who is told the last revision of each delivery. */
  public void setDeliveryListener(LongConsumer listener) {
    deliveryListener = listener;
  }

  /** Exempts the batches that {@code demand} names from coalescing. */
  public void addDemand(StreamDemand demand) {
    group.getLoop().checkThread();
    if (demand.sessionId() != 0 && !closed) {
      feed.getSessions().removeSubscription(awaitedSessionId, this);
      feed.getSessions().addSubscription(demand.sessionId(), this);
      awaitedSessionId = demand.sessionId();
    }
    long nowNanos = feed.getNanoTime();
    if (awaitedRevision > feed.getRevision() && nowNanos - awaitedNanos > DEMAND_TIMEOUT_NANOS) {
      awaitedRevision = 0;
      secondAwaitedRevision = 0;
    }
    if (demand.revision() > awaitedRevision) {
      awaitedNanos = nowNanos;
    }
    if (demand.revision() != awaitedRevision) {
      secondAwaitedRevision =
          Math.max(secondAwaitedRevision, Math.min(awaitedRevision, demand.revision()));
      awaitedRevision = Math.max(awaitedRevision, demand.revision());
    }
    if (demand.revision() > feed.getRevision()) {
      group.awaitRevision(demand.revision());
    } else if (demand.revision() > getSentRevision()) {
      resume();
    }
  }

  /** Thread-safe. */
  Scope getScope() {
    return subscriber.getScope();
  }

  /** Arranges, on the core loop, for a commit of the subscriber's session to be delivered now. */
  void onSessionCommit(ChangeCursor commit) {
    if (requiredAuthor == null
        || commit
            .getOrigin()
            .filter(origin -> origin.identity().equals(requiredAuthor))
            .isPresent()) {
      ownRevision = commit.getRevision();
      if (isScoped) {
        previousOwnCommitNanos = ownCommitNanos;
        ownCommitNanos = feed.getNanoTime();
      }
      group.scheduleDelivery();
    }
  }

  /** Resumes if the subscriber lacks {@code urgentRevision}, or an available one that it awaits. */
  void resumeIfAwaited(long urgentRevision) {
    long sentRevision = getSentRevision();
    if ((revision < urgentRevision && !allowsLongCoalescing())
        || sentRevision < ownRevision
        || findDemandAfter(sentRevision) <= feed.getRevision()) {
      resume();
    }
  }

  /** Returns false if batches have to wait because of a recent delivery. */
  boolean tryResumeIfDue(long intervalNanos, long nowNanos) {
    if (nowNanos - deliveryNanos < intervalNanos
        || (nowNanos - changeDeliveryNanos < READER_INTERVAL_NANOS
            && allowsReaderInterval(nowNanos))) {
      return revision >= feed.getRevision();
    }
    resume();
    return true;
  }

  /**
   * Returns a lower bound on the next awaited revision after {@code afterRevision}, or the maximum
   * if there is none. It is exact unless several are awaited.
   */
  long findDemandAfter(long afterRevision) {
    if (secondAwaitedRevision > afterRevision) {
      return afterRevision + 1;
    }
    return awaitedRevision > afterRevision ? awaitedRevision : Long.MAX_VALUE;
  }

  public void close() {
    group.getLoop().checkThread();
    closed = true;
    releaseExtent();
    group.removeSubscription(this);
    feed.getSessions().removeSubscription(awaitedSessionId, this);
  }

  private boolean allowsReaderInterval(long nowNanos) {
    return nowNanos - previousOwnCommitNanos >= WRITER_TIMEOUT_NANOS && allowsLongCoalescing();
  }

  private boolean allowsLongCoalescing() {
    return subscriber.isDominatedByWakeUps()
        && feed.getAppendedBytes() - resumedBytes < feed.getMaxCoalescedBytes();
  }

  private long getSentRevision() {
    return subscriber.getSentRevision(revision);
  }

  private void readFromLog() {
    if (revision < feed.getStoredRevision()) {
      endWithFailure(feed.createCompactedFailure(revision));
      return;
    }
    if (logReadCount++ % READS_PER_HOLD == 0) {
      feed.renewHold(revision);
    }
    isSuspended = true;
    extent = feed.getExtents().pinExtent(revision);
    DiskTasks.handleResult(
        extent.thenApplyAsync(this::prepareBatches, feed.getReaders()),
        group.getLoop(),
        this::onBatchesPrepared,
        error ->
            endWithFailure(
                new Failure(ErrorCode.STORAGE_FAILURE, String.valueOf(error.getMessage()))));
  }

  /** Runs on a reader thread. The subscription is suspended, so {@code revision} is constant. */
  private PreparedBatches prepareBatches(CachedExtent pinned) {
    List<ChangeBatch> batches = pinned.listBatchesAfter(revision);
    return new PreparedBatches(batches, batches.isEmpty() ? 0 : subscriber.prepareBatches(batches));
  }

  private void onBatchesPrepared(PreparedBatches prepared) {
    if (closed) {
      return;
    }
    batchesFromLog.addAll(prepared.batches());
    long delayNanos =
        batchesFromLog.isEmpty() ? RETRY_DELAY_NANOS : reserveBudget(prepared.chargedBytes());
    if (delayNanos == 0) {
      endSuspension();
    } else {
      group.getLoop().schedule(delayNanos, this::endSuspension);
    }
  }

  /** Delays only a subscriber whose lag is shrinking, so that no budget prevents catching up. */
  private long reserveBudget(int byteCount) {
    long lagRevisions = feed.getRevision() - revision;
    if (byteCount == 0 || lagRevisions >= minLagRevisions) {
      return 0;
    }
    minLagRevisions = lagRevisions;
    return feed.getBudget().reserveBytes(byteCount, MAX_BUDGET_DELAY_NANOS);
  }

  private void releaseExtent() {
    batchesFromLog.clear();
    if (extent != null && !extent.cancel(false) && !extent.isCompletedExceptionally()) {
      feed.getExtents().unpinExtent(extent.resultNow());
    }
    extent = null;
  }

  private void endSuspension() {
    isSuspended = false;
    resume();
  }

  private void endWithFailure(Failure failure) {
    if (!closed) {
      close();
      subscriber.onFailure(failure);
    }
  }
}
