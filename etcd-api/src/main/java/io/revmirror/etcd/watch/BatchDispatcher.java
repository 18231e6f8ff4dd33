package io.revmirror.etcd.watch;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.stream.BatchSubscriber;
import io.revmirror.server.stream.ChangeFeed;
import io.revmirror.server.stream.Subscription;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the newest commits once for all listeners of a loop, and passes each batch only to those
 * with a range that it changes. So the cost of a batch does not depend on the other listeners. A
 * listener that is behind {@link #getRevision} catches up with a subscription of its own. Confined
 * to the loop.
 */
public final class BatchDispatcher implements BatchSubscriber {
  /** Its methods must not throw. */
  public interface Listener {
    /**
     * Returns whether to get {@code batch}, which has changes in its ranges or skips revisions.
     * {@link #getRevision} still precedes the batch. It must not call other listeners.
     */
    boolean acceptBatch(ChangeBatch batch);

    /** Follows {@link #acceptBatch}, after {@link #getRevision} has passed the batch. */
    void onDispatchedBatch(ChangeBatch batch);

    /** Some batches after {@link #getRevision} will not be dispatched. */
    void onDispatchGap();
  }

  /** Ends the registration of one range. Call it once. */
  public interface Registration {
    void close();
  }

  private final ChangeFeed feed;
  private final EventLoop loop;
  private final ChangedRows.Cache rowCache = new ChangedRows.Cache();
  private final RangeIndex<Listener> listeners = new RangeIndex<>();
  private final Set<Runnable> advanceTasks = new LinkedHashSet<>();
  private @Nullable Subscription subscription;
  private long revision;

  public BatchDispatcher(ChangeFeed feed, EventLoop loop) {
    this.feed = feed;
    this.loop = loop;
  }

  /** Returns the revision after which batches are dispatched, while any range is registered. */
  public long getRevision() {
    return revision;
  }

  /** Thread-safe. */
  public EventLoop getLoop() {
    return loop;
  }

  /** Starts a separate subscription, for the batches that precede {@link #getRevision}. */
  public Subscription subscribeAfter(long afterRevision, BatchSubscriber subscriber) {
    return feed.watch(loop, afterRevision, subscriber);
  }

  public Registration addRange(KeyRange range, Listener listener) {
    RangeIndex.Entry<Listener> entry = listeners.addEntry(range, listener);
    updateSubscription();
    return () -> {
      listeners.removeEntry(entry);
      updateSubscription();
    };
  }

  ChangedRows.Cache getRowCache() {
    return rowCache;
  }

  /** Runs {@code task} once after the next batch, however often it is passed until then. */
  void runAfterNextBatch(Runnable task) {
    advanceTasks.add(task);
  }

  void cancelTask(Runnable task) {
    advanceTasks.remove(task);
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void onBatch(ChangeBatch batch) {
    Set<Listener> matches = new LinkedHashSet<>();
    if (batch.skipsRevisions()) {
      listeners.visitAll(matches::add);
    } else {
      listeners.visitMatches(rowCache.addBatch(batch).getSortedKeys(), matches::add);
    }
    matches.removeIf(listener -> !listener.acceptBatch(batch));
    revision = batch.getRevision();
    matches.forEach(listener -> listener.onDispatchedBatch(batch));
    runAdvanceTasks();
  }

  @Override
  public void onFailure(Failure failure) {
    Set<Listener> all = new LinkedHashSet<>();
    listeners.visitAll(all::add);
    all.forEach(Listener::onDispatchGap);
    subscription = null;
    updateSubscription();
  }

  private void runAdvanceTasks() {
    if (!advanceTasks.isEmpty()) {
      List<Runnable> tasks = new ArrayList<>(advanceTasks);
      advanceTasks.clear();
      tasks.forEach(Runnable::run);
    }
  }

  private void updateSubscription() {
    if (subscription == null && !listeners.isEmpty()) {
      revision = feed.getRevision();
      subscription = feed.watch(loop, revision, this);
    } else if (subscription != null && listeners.isEmpty()) {
      subscription.close();
      subscription = null;
    }
  }
}
