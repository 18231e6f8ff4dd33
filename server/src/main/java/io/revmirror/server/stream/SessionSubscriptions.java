package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The subscriptions that wait for each commit of a client session. Any subscriber can name any
 * session, so none displaces another. Thread-safe.
 */
final class SessionSubscriptions {
  private final Map<Long, List<Subscription>> subscriptionsBySession = new ConcurrentHashMap<>();

  void addSubscription(long sessionId, Subscription subscription) {
    subscriptionsBySession.merge(
        sessionId,
        List.of(subscription),
        (existing, added) -> Stream.concat(existing.stream(), added.stream()).toList());
  }

  void removeSubscription(long sessionId, Subscription subscription) {
    subscriptionsBySession.computeIfPresent(
        sessionId,
        (_, existing) -> {
          List<Subscription> remaining =
              existing.stream().filter(other -> !other.equals(subscription)).toList();
          return remaining.isEmpty() ? null : remaining;
        });
  }

  void notifySubscriptions(ChangeBatch batch) {
    if (subscriptionsBySession.isEmpty()) {
      return; // Mirrors avoid the leader, whose core loop is the busiest.
    }
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      List<Subscription> owners = subscriptionsBySession.get(cursor.getTransactionId().sessionId());
      for (int index = 0; owners != null && index < owners.size(); index++) {
        owners.get(index).onSessionCommit(cursor);
      }
    }
  }
}
