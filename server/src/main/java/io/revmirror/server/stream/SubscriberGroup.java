package io.revmirror.server.stream;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The subscriptions of one loop. However many batches are appended, it has one queued task.
 *
 * <p>A delivery costs a packet and a thread wake-up in the mirror, whatever its size. So batches
 * coalesce for a short interval after each delivery to a subscriber, unless it waits for them. A
 * new batch wakes the loop only if some subscriber should get it now; a timer serves the others.
 */
final class SubscriberGroup {
  private static final long COALESCING_NANOS_PER_SUBSCRIBER = MICROSECONDS.toNanos(330);
  private static final long MIN_COALESCING_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_COALESCING_NANOS = MILLISECONDS.toNanos(12);

  /** Coalescing a batch this large saves little, and the next commit would wait behind it. */
  private static final int MIN_UNCOALESCED_BYTES = 32 << 10;

  private final ChangeFeed feed;
  private final EventLoop loop;
  private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final FrameCompressor compressor = new FrameCompressor(subscriptions::size);

  /** The lowest revision that has to wake the loop. Without a timer, any new one does. */
  private volatile long wakeUpRevision;

  private volatile long lastLargeRevision;
  private boolean isTimerPending;
  private long timerRevision;

  SubscriberGroup(ChangeFeed feed, EventLoop loop) {
    this.feed = feed;
    this.loop = loop;
  }

  EventLoop getLoop() {
    return loop;
  }

  FrameCompressor getCompressor() {
    return compressor;
  }

  /** Thread-safe. */
  List<Scope> listScopes() {
    return subscriptions.stream().map(Subscription::getScope).toList();
  }

  int getSubscriptionCount() {
    return subscriptions.size();
  }

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
  }

  /** Arranges for a delivery once the feed has {@code revision}. */
  void awaitRevision(long revision) {
    setWakeUpRevision(Math.min(wakeUpRevision, revision));
  }

  /** Called on the core loop after the feed has appended {@code batch}. */
  void onBatch(ChangeBatch batch) {
    boolean isAwaited = batch.getRevision() >= wakeUpRevision;
    if (batch.getBytes().length >= MIN_UNCOALESCED_BYTES) {
      lastLargeRevision = batch.getRevision();
      isAwaited = true;
    }
    if (isAwaited) {
      scheduleDelivery();
    }
  }

  /** Thread-safe. */
  void scheduleDelivery() {
    if (!subscriptions.isEmpty() && isScheduled.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            isScheduled.set(false);
            deliverBatches();
          });
    }
  }

  private void deliverBatches() {
    long feedRevision = feed.getRevision();
    long intervalNanos =
        Math.clamp(
            feed.getSubscriptionCount() * COALESCING_NANOS_PER_SUBSCRIBER,
            MIN_COALESCING_NANOS,
            MAX_COALESCING_NANOS);
    for (Subscription subscription : subscriptions) {
      subscription.resumeIfAwaited(lastLargeRevision);
    }
    long nowNanos = feed.getNanoTime();
    boolean isCoalescing = false;
    long awaitedRevision = Long.MAX_VALUE;
    for (Subscription subscription : subscriptions) {
      isCoalescing |= !subscription.tryResumeIfDue(intervalNanos, nowNanos);
      awaitedRevision = Math.min(awaitedRevision, subscription.findDemandAfter(feedRevision));
    }
    if (!isTimerPending && (isCoalescing || feedRevision != timerRevision)) {
      isTimerPending = true;
      timerRevision = feedRevision;
      loop.schedule(intervalNanos / 2, this::onTimer);
    }
    setWakeUpRevision(isTimerPending ? awaitedRevision : feedRevision + 1);
  }

  private void onTimer() {
    isTimerPending = false;
    deliverBatches();
  }

  /** The core loop may have appended {@code revision} before it could see the new value. */
  private void setWakeUpRevision(long revision) {
    wakeUpRevision = revision;
    if (feed.getRevision() >= revision) {
      scheduleDelivery();
    }
  }
}
