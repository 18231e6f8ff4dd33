package io.revmirror.server.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;

/**
 * Compares orders of granting retry locks on the row conflicts of the fleet's workload, at a fixed
 * mean commit latency. It prints the table of journal/lock-order.md. Times are in milliseconds.
 */
final class LockOrderModel {
  private static final double RATE_PER_SECOND = 24_000;
  private static final double MAX_RATE_PER_KEY = 50;
  private static final int MAX_SCANNED_WAITERS = 16;

  private enum Policy {
    /** The product: the first waiter of the longest queue requests all of its keys. */
    PROMOTION,
    /** The same, but a key that is only read is never locked. No shared lock can gain more. */
    FREE_READERS,
    /** Any waiter whose keys are free goes, so one with two hot keys can starve. */
    FIRST_FREE,
    /** The same, but no waiter overtakes one that is the oldest on all of its keys. */
    FIRST_FREE_WITH_RESERVATION
  }

  private static final class Key {
    final Queue<Transaction> waiters = new ArrayDeque<>();
    final Queue<Transaction> requests = new ArrayDeque<>();
    final List<Transaction> deferredWrites = new ArrayList<>();
    double changeTime = Double.NEGATIVE_INFINITY;
    boolean isLocked;
    boolean hasPromotedWaiter;
  }

  private static final class Transaction {
    double startTime;
    double readTime;
    List<Key> readKeys = List.of();
    List<Key> writtenKeys = List.of();
    List<Key> lockedKeys = List.of();
    Key queueKey;
  }

  private record Event(double time, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingDouble(Event::time));
  private final List<Double> latencies = new ArrayList<>();
  private final Random random = new Random(1);
  private final Policy policy;
  private final double meanLatency;
  private double now;

  private LockOrderModel(Policy policy, double meanLatency) {
    this.policy = policy;
    this.meanLatency = meanLatency;
  }

  public static void main(String[] arguments) {
    double[] deviceWeights = computeCumulativeWeights(200_000);
    double[] routeWeights = computeCumulativeWeights(100_000);
    for (Policy policy : Policy.values()) {
      System.out.print("| " + policy);
      for (int meanLatency : List.of(5, 10, 13, 16, 20)) {
        LockOrderModel model = new LockOrderModel(policy, meanLatency);
        System.out.print(" | " + model.runWorkload(deviceWeights, routeWeights));
      }
      System.out.println(" |");
    }
  }

  /** Zipf 0.99, with what exceeds the cap of a key spread over all keys. */
  private static double[] computeCumulativeWeights(int keyCount) {
    double[] weights = new double[keyCount];
    Arrays.setAll(weights, rank -> Math.pow(rank + 1, -0.99));
    double total = Arrays.stream(weights).sum();
    Arrays.setAll(
        weights, rank -> Math.min(weights[rank] / total, MAX_RATE_PER_KEY / RATE_PER_SECOND));
    double spreadWeight = (1 - Arrays.stream(weights).sum()) / keyCount;
    Arrays.setAll(weights, rank -> weights[rank] + spreadWeight);
    Arrays.parallelPrefix(weights, Double::sum);
    return weights;
  }

  private String runWorkload(double[] deviceWeights, double[] routeWeights) {
    Key[] devices = new Key[deviceWeights.length];
    Key[] routes = new Key[routeWeights.length];
    Arrays.setAll(devices, _ -> new Key());
    Arrays.setAll(routes, _ -> new Key());
    for (double time = 0; time < 10_000; ) {
      time += random.nextExponential() * 1000 / RATE_PER_SECOND;
      Transaction transaction = new Transaction();
      transaction.readKeys =
          List.of(drawKey(devices, deviceWeights), drawKey(routes, routeWeights));
      transaction.writtenKeys = transaction.readKeys.subList(0, random.nextInt(6) == 0 ? 1 : 2);
      double latency = drawLatency();
      transaction.startTime = time;
      transaction.readTime = time - 0.75 * latency;
      events.add(new Event(time + 0.25 * latency, () -> validateAttempt(transaction, true)));
    }
    for (Event event = events.poll(); event != null; event = events.poll()) {
      now = event.time();
      event.action().run();
    }
    Collections.sort(latencies);
    return "%.0f, %.0f".formatted(latencies.get(latencies.size() * 99 / 100), latencies.getLast());
  }

  private Key drawKey(Key[] keys, double[] cumulativeWeights) {
    int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble());
    return keys[Math.min(keys.length - 1, index < 0 ? -index - 1 : index)];
  }

  private double drawLatency() {
    return meanLatency * (0.7 + 0.3 * random.nextExponential());
  }

  private boolean usesPromotion() {
    return policy == Policy.PROMOTION || policy == Policy.FREE_READERS;
  }

  private void validateAttempt(Transaction transaction, boolean mayBeDeferred) {
    if (transaction.readKeys.stream().anyMatch(key -> key.changeTime > transaction.readTime)) {
      queueRetry(transaction);
      return;
    }
    transaction.writtenKeys.stream()
        .filter(key -> mayBeDeferred && key.isLocked)
        .findFirst()
        .ifPresentOrElse(
            key -> key.deferredWrites.add(transaction), () -> commitWrites(transaction));
  }

  private void queueRetry(Transaction transaction) {
    boolean locksReads =
        policy != Policy.FREE_READERS
            && transaction.readKeys.getLast().changeTime > transaction.readTime;
    transaction.lockedKeys = locksReads ? transaction.readKeys : transaction.writtenKeys;
    if (usesPromotion()) {
      transaction.queueKey =
          Collections.max(
              transaction.lockedKeys,
              Comparator.comparingInt(key -> key.waiters.size() + key.requests.size()));
      transaction.queueKey.waiters.add(transaction);
      promoteWaiter(transaction.queueKey);
    } else {
      transaction.lockedKeys.forEach(key -> key.waiters.add(transaction));
      tryGrantLocks(transaction);
    }
  }

  private void promoteWaiter(Key key) {
    if (!key.hasPromotedWaiter && !key.waiters.isEmpty()) {
      Transaction transaction = key.waiters.remove();
      key.hasPromotedWaiter = true;
      transaction.lockedKeys.forEach(requested -> requested.requests.add(transaction));
      tryGrantLocks(transaction);
    }
  }

  private boolean isAvailable(Key key, Transaction transaction) {
    if (key.isLocked || usesPromotion()) {
      return !key.isLocked && transaction.equals(key.requests.peek());
    }
    Transaction oldest = key.waiters.element();
    return policy == Policy.FIRST_FREE
        || oldest.equals(transaction)
        || oldest.lockedKeys.stream().anyMatch(other -> !oldest.equals(other.waiters.peek()));
  }

  private boolean tryGrantLocks(Transaction transaction) {
    if (!transaction.lockedKeys.stream().allMatch(key -> isAvailable(key, transaction))) {
      return false;
    }
    double latency = drawLatency();
    double arrivalTime = now + 0.4 * latency;
    for (Key key : transaction.lockedKeys) {
      key.isLocked = true;
      getCandidates(key).remove(transaction);
      arrivalTime = Math.max(arrivalTime, key.changeTime + latency);
    }
    events.add(new Event(arrivalTime, () -> commitRetry(transaction)));
    return true;
  }

  private Queue<Transaction> getCandidates(Key key) {
    return usesPromotion() ? key.requests : key.waiters;
  }

  private void commitRetry(Transaction transaction) {
    commitWrites(transaction);
    for (Key key : transaction.lockedKeys) {
      key.deferredWrites.forEach(write -> validateAttempt(write, false));
      key.deferredWrites.clear();
    }
    transaction.lockedKeys.forEach(key -> key.isLocked = false);
    for (Key key : transaction.lockedKeys) {
      for (Transaction waiter : getCandidates(key).stream().limit(MAX_SCANNED_WAITERS).toList()) {
        if (tryGrantLocks(waiter)) {
          break;
        }
      }
    }
    if (usesPromotion()) {
      transaction.queueKey.hasPromotedWaiter = false;
      promoteWaiter(transaction.queueKey);
    }
  }

  private void commitWrites(Transaction transaction) {
    transaction.writtenKeys.forEach(key -> key.changeTime = now);
    if (transaction.startTime > 2000) {
      latencies.add(now + 0.75 * meanLatency - transaction.startTime);
    }
  }
}
