package io.revmirror.server.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The subscriptions of one loop. However many batches are appended, it has one queued task.
 *
 * <p>A delivery costs a system call here and a thread wake-up in the mirror, whatever its size. So
 * after a delivery to all subscribers, batches coalesce for a short interval, except for the
 * subscribers that wait for them. The first batch after an idle interval goes to all at once.
 */
final class SubscriberGroup {
  private static final long COALESCING_NANOS_PER_SUBSCRIBER = MILLISECONDS.toNanos(1);
  private static final long MAX_COALESCING_NANOS = MILLISECONDS.toNanos(20);

  /** Coalescing a batch this large saves little, and the next commit would wait behind it. */
  private static final int MIN_UNCOALESCED_BYTES = 32 << 10;

  private final ChangeFeed feed;
  private final EventLoop loop;
  private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  private final FrameCompressor compressor = new FrameCompressor(subscriptions::size);
  private boolean isCoalescing;
  private boolean hasCoalescedBatches;
  private long scannedRevision;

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

  void addSubscription(Subscription subscription) {
    subscriptions.add(subscription);
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription);
  }

  /** Thread-safe. */
  void scheduleDelivery() {
    if (!subscriptions.isEmpty() && isScheduled.compareAndSet(false, true)) {
      loop.execute(this::deliverBatches);
    }
  }

  private void deliverBatches() {
    isScheduled.set(false);
    if (isCoalescing) {
      deliverToWaitingSubscribers();
    } else {
      deliverToAllSubscribers();
    }
  }

  private void deliverToAllSubscribers() {
    isCoalescing = true;
    hasCoalescedBatches = false;
    scannedRevision = feed.getRevision();
    long intervalNanos =
        Math.min(subscriptions.size() * COALESCING_NANOS_PER_SUBSCRIBER, MAX_COALESCING_NANOS);
    loop.schedule(intervalNanos, this::endCoalescing);
    subscriptions.forEach(Subscription::resume);
  }

  private void endCoalescing() {
    isCoalescing = false;
    if (hasCoalescedBatches) {
      deliverToAllSubscribers();
    }
  }

  private void deliverToWaitingSubscribers() {
    hasCoalescedBatches = true;
    boolean hasLargeBatch = false;
    long feedRevision = feed.getRevision();
    while (scannedRevision < feedRevision) {
      ChangeBatch batch = feed.findRecentBatch(scannedRevision);
      if (batch == null) {
        break;
      }
      announceCommits(batch);
      hasLargeBatch |= batch.getBytes().length >= MIN_UNCOALESCED_BYTES;
      scannedRevision = batch.getRevision();
    }
    subscriptions.forEach(hasLargeBatch ? Subscription::resume : Subscription::resumeIfAwaited);
  }

  private void announceCommits(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      for (Subscription subscription : subscriptions) {
        subscription.onCommit(cursor.getTransactionId().sessionId(), cursor.getRevision());
      }
    }
  }
}
