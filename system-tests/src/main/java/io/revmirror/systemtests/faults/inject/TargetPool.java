package io.revmirror.systemtests.faults.inject;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Semaphore;

/**
 * Gives each fault exclusive use of its processes. At most two faults hold one process each, or one
 * holds all, so that no more than a minority of five nodes ever lacks data. Thread-safe.
 */
final class TargetPool<T> {
  static final int MAX_CONCURRENT_FAULTS = 2;

  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_FAULTS, true);
  private final List<T> freeTargets;

  TargetPool(List<T> targets) {
    freeTargets = new ArrayList<>(targets);
  }

  /** Takes {@code preferred} if it is free, and otherwise a random one. */
  List<T> acquireOne(Random random, Optional<T> preferred) throws InterruptedException {
    permits.acquire();
    synchronized (this) {
      int randomIndex = random.nextInt(freeTargets.size());
      int index =
          preferred.filter(freeTargets::contains).map(freeTargets::indexOf).orElse(randomIndex);
      return List.of(freeTargets.remove(index));
    }
  }

  List<T> acquireAll(Random random) throws InterruptedException {
    permits.acquire(MAX_CONCURRENT_FAULTS);
    synchronized (this) {
      List<T> targets = new ArrayList<>(freeTargets);
      freeTargets.clear();
      Collections.shuffle(targets, random);
      return targets;
    }
  }

  synchronized void releaseTargets(List<T> targets) {
    freeTargets.addAll(targets);
    permits.release(Math.min(targets.size(), MAX_CONCURRENT_FAULTS));
  }
}
