package io.revmirror.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.internal.support.Timeouts;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Polls until an index build has ended. */
final class IndexWaiter {
  private static final long MAX_POLL_INTERVAL_MILLIS = 200;

  private IndexWaiter() {}

  static long waitForIndex(Client client, String indexName, Duration timeout) {
    long deadlineNanos = System.nanoTime() + Timeouts.toTimeoutNanos("timeout", timeout);
    Index<byte[]> index = Table.RAW.getIndex(indexName);
    long intervalMillis = 1;
    while (true) {
      try {
        return client.readFresh(view -> view.count(index)).revision();
      } catch (UnavailableException e) {
        if (System.nanoTime() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
      intervalMillis = Math.min(2 * intervalMillis, MAX_POLL_INTERVAL_MILLIS);
      LockSupport.parkNanos(MILLISECONDS.toNanos(intervalMillis));
    }
  }
}
