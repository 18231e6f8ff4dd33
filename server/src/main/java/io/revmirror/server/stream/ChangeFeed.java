package io.revmirror.server.stream;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.BatchSlicer;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ScopedChain;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import io.revmirror.protocol.transfer.BandwidthBudget;
import io.revmirror.server.log.DurableLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The applied batches of this node, for subscribers and for scans.
 *
 * <p>The core loop appends a batch once and never waits for a subscriber; subscribers pull on their
 * own loops. Every batch after {@code storedRevision} is in the log or on its way there, and the
 * newest are also in memory. Methods that change the feed belong to the core loop.
 */
public final class ChangeFeed implements History {
  private record Head(long revision, long historyHash) {}

  private final LongSupplier nanoClock;
  private final DurableLog log;
  private final RetentionHolds holds;
  private final BandwidthBudget budget;
  private final Executor readers;
  private final EventLoop timerLoop;

  private final RecentBatches recentBatches;
  private final ExtentCache extents;
  private final List<SubscriberGroup> groups = new CopyOnWriteArrayList<>();
  private final SessionSubscriptions sessions = new SessionSubscriptions();
  private volatile BatchSlicer slicer = BatchSlicer.EMPTY;
  private volatile Head head = new Head(Engine.INITIAL_REVISION, 0);
  private volatile long appendedBytes;
  private volatile long storedRevision;
  private volatile long compactedRevision;
  private volatile long checkpointRevision;

  public ChangeFeed(
      LongSupplier nanoClock,
      DurableLog log,
      RetentionHolds holds,
      BandwidthBudget budget,
      Executor readers,
      EventLoop timerLoop,
      long bufferBytes) {

    this.nanoClock = nanoClock;
    this.log = log;
    this.holds = holds;
    this.budget = budget;
    this.readers = readers;
    this.timerLoop = timerLoop;
    this.recentBatches = new RecentBatches(bufferBytes);
    this.extents = new ExtentCache(this::fetchBatches, readers);
  }

  /** Starts at a checkpoint, with the log holding the history after {@code oldestRevision}. */
  public void startAt(long revision, long historyHash, long oldestRevision) {
    recentBatches.clear();
    storedRevision = oldestRevision;
    checkpointRevision = revision;
    head = new Head(revision, historyHash);
    extents.invalidateExtents();
    groups.forEach(SubscriberGroup::scheduleDelivery);
  }

  /** Continues from an installed checkpoint. Subscribers behind it get {@code COMPACTED}. */
  public void reset(long revision, long historyHash) {
    startAt(revision, historyHash, revision);
  }

  /** Appends an applied batch whose log write has been submitted. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the core loop writes.
  public void appendBatch(ChangeBatch batch) {
    if (batch.hasCommits()) {
      recentBatches.addBatch(batch);
      appendedBytes += batch.getBytes().length;
      head = new Head(batch.getRevision(), batch.getHistoryHash());
      sessions.notifySubscriptions(batch);
      groups.forEach(group -> group.onBatch(batch));
    }
  }

  /** Takes the catalog at {@link #getRevision}, before the next batch is appended. */
  public void setCatalog(IndexCatalog catalog) {
    BatchSlicer updated = slicer.withCatalog(catalog);
    if (!updated.equals(slicer)) {
      slicer = updated;
    }
  }

  public Scope getKeyspaces() {
    return slicer.getKeyspaces();
  }

  /** Records that the log no longer holds the history up to {@code revision}. */
  public void markDeleted(long revision) {
    storedRevision = Math.max(storedRevision, Math.min(revision, getRevision()));
  }

  /** Refuses new subscriptions before {@code revision}, even if the log still has their history. */
  public void markCompacted(long revision) {
    compactedRevision = revision;
  }

  /** Records that a snapshot of {@code revision} exists, which new mirrors should load. */
  public void markCheckpoint(long revision) {
    checkpointRevision = Math.max(checkpointRevision, revision);
  }

  public long getRevision() {
    return head.revision();
  }

  /** Returns the history hash at {@link #getRevision}. */
  public long getHistoryHash() {
    return head.historyHash();
  }

  /** Returns the lowest revision after which a subscription can start. */
  public long getOldestRevision() {
    return Math.max(storedRevision, compactedRevision);
  }

  /**
   * Answers {@code request} and starts pushing batches. Call it on the connection's loop.
   *
   * @param isAuthorized is checked before each batch
   */
  public Subscription subscribe(
      Connection connection, long requestId, Subscribe request, BooleanSupplier isAuthorized) {
    SubscriberGroup group = getGroup(connection.getEventLoop());
    BatchSubscriber subscriber =
        request.scope().isAll()
            ? new ConnectionSubscriber(connection, request, group.getCompressor(), isAuthorized)
            : new ScopedSubscriber(
                connection, request, group.getCompressor(), isAuthorized, () -> slicer);
    Identity identity = connection.getIdentity();
    Subscription subscription =
        new Subscription(
            this,
            group,
            request.revision(),
            subscriber,
            identity.canReadAll() ? null : identity.name());
    Failure failure = checkRequest(request);
    connection.send(requestId, failure != null ? failure : new Subscribed());
    if (failure != null) {
      subscription.close();
    } else {
      group.addSubscription(subscription);
      subscription.resume();
    }
    return subscription;
  }

  /**
   * Delivers the batches after {@code afterRevision} on {@code loop}, never inline. The caller
   * checks {@link #getOldestRevision} first.
   */
  public Subscription watch(EventLoop loop, long afterRevision, BatchSubscriber subscriber) {
    SubscriberGroup group = getGroup(loop);
    Subscription subscription = new Subscription(this, group, afterRevision, subscriber, null);
    group.addSubscription(subscription);
    group.scheduleDelivery();
    return subscription;
  }

  @Override
  public CompletableFuture<Void> scan(
      long afterRevision, long throughRevision, Predicate<ChangeBatch> visitor) {
    return new HistoryScan(this, readers, timerLoop, throughRevision, visitor).start(afterRevision);
  }

  @Override
  public CompletableFuture<Void> scanLog(long revision, Predicate<ChangeBatch> visitor) {
    return new LogScan(log, readers, timerLoop, visitor).start(revision);
  }

  /** Returns the lowest revision after which the log still holds the history. */
  public long getStoredRevision() {
    return storedRevision;
  }

  /** Returns the batches in memory after {@code afterRevision}, up to {@code maxBytes} in all. */
  public List<ChangeBatch> listRecentBatches(long afterRevision, int maxBytes) {
    List<ChangeBatch> batches = new ArrayList<>();
    int remainingBytes = maxBytes;
    ChangeBatch batch = findRecentBatch(afterRevision);
    // Only a subscription checks whether its client can decode a batch that skips revisions.
    while (batch != null && batch.getBytes().length <= remainingBytes && !batch.skipsRevisions()) {
      batches.add(batch);
      remainingBytes -= batch.getBytes().length;
      batch = findRecentBatch(batch.getRevision());
    }
    return batches;
  }

  /** Like {@link #listRecentBatches(long, int)}, as scoped batches unless the scope is all keys. */
  public List<ChangeBatch> listRecentBatches(long afterRevision, int maxBytes, Scope scope) {
    List<ChangeBatch> batches = listRecentBatches(afterRevision, maxBytes);
    if (scope.isAll()) {
      return batches;
    }
    BatchSlicer current = slicer;
    List<ChangeBatch> scopedBatches = new ArrayList<>();
    if (current.getKeyspaces().hasPrefixes(scope)) {
      ScopedChain chain = new ScopedChain(scope, afterRevision, scopedBatches::add);
      batches.stream()
          .takeWhile(batch -> !current.hasUnknownIndex(batch))
          .forEach(batch -> chain.addBatch(batch, current));
      chain.advanceOutput();
    }
    return scopedBatches;
  }

  /** Returns the number of subscriptions that name each prefix of {@code keyspaces}. */
  public int[] countSubscribers(Scope keyspaces) {
    int[] counts = new int[keyspaces.getPrefixCount()];
    groups.stream()
        .flatMap(group -> group.listScopes().stream())
        .flatMap(scope -> scope.getPrefixes().stream())
        .mapToInt(keyspaces::indexOf)
        .filter(index -> index != Scope.NOT_FOUND)
        .forEach(index -> counts[index]++);
    return counts;
  }

  long getAppendedBytes() {
    return appendedBytes;
  }

  /** Further behind, a subscriber may soon have to decode and slice each batch by itself. */
  long getMaxCoalescedBytes() {
    return recentBatches.getMaxSharedBytes() / 2;
  }

  long getNanoTime() {
    return nanoClock.getAsLong();
  }

  int getSubscriptionCount() {
    int count = 0;
    for (SubscriberGroup group : groups) {
      count += group.getSubscriptionCount();
    }
    return count;
  }

  SessionSubscriptions getSessions() {
    return sessions;
  }

  void renewHold(long revision) {
    holds.renewHold(revision);
  }

  /** Returns the batch after {@code afterRevision} if it is in memory, even if it is compacted. */
  public @Nullable ChangeBatch findRecentBatch(long afterRevision) {
    return recentBatches.findBatchAfter(afterRevision);
  }

  BandwidthBudget getBudget() {
    return budget;
  }

  ExtentCache getExtents() {
    return extents;
  }

  Executor getReaders() {
    return readers;
  }

  /** Returns the next batches, or none if they are deleted or not in the log yet. Blocks. */
  List<ChangeBatch> fetchBatches(long afterRevision) throws IOException {
    // The head is read first: after a reset it would otherwise admit entries of the discarded log.
    long appliedRevision = getRevision();
    List<ChangeBatch> batches =
        afterRevision < storedRevision
            ? List.of()
            : log.readBatches(afterRevision, appliedRevision);
    ChangeBatch recentBatch = batches.isEmpty() ? findRecentBatch(afterRevision) : null;
    return recentBatch != null ? List.of(recentBatch) : batches;
  }

  Failure createCompactedFailure(long revision) {
    return new Failure(
        ErrorCode.COMPACTED,
        "revision "
            + revision
            + " precedes the retained history, which starts at "
            + getOldestRevision());
  }

  private @Nullable Failure checkRequest(Subscribe request) {
    long revision = request.revision();
    if (!request.isReplica()) {
      return revision < getOldestRevision() ? createCompactedFailure(revision) : null;
    }
    if (revision == Engine.INITIAL_REVISION && checkpointRevision > Engine.INITIAL_REVISION) {
      return new Failure(
          ErrorCode.COMPACTED,
          "the snapshot of revision " + checkpointRevision + " loads faster than the history");
    }
    if (revision < storedRevision || (revision < compactedRevision && !holds.isHeld(revision))) {
      return createCompactedFailure(revision);
    }
    Head current = head;
    return new HistoryCheck(request).checkHead(current.revision(), current.historyHash());
  }

  private synchronized SubscriberGroup getGroup(EventLoop loop) {
    for (SubscriberGroup group : groups) {
      if (group.getLoop().equals(loop)) {
        return group;
      }
    }
    groups.add(new SubscriberGroup(this, loop));
    return groups.getLast();
  }
}
