package io.revmirror.server.stream;

import io.revmirror.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/** The subscriptions of one loop. However many batches are published, it has one queued task. */
final class SubscriberGroup {
  private final EventLoop loop;
  private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  SubscriberGroup(EventLoop loop) {
    this.loop = loop;
  }

  EventLoop getLoop() {
    return loop;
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
      loop.execute(
          () -> {
            isScheduled.set(false);
            subscriptions.forEach(Subscription::resume);
          });
    }
  }
}
