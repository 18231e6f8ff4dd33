package io.revmirror.etcd.kv;

import static org.awaitility.Awaitility.await;

import io.revmirror.engine.model.KeyRange;
import java.lang.ref.WeakReference;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PageCountsTest {
  private final PageCounts counts = new PageCounts();

  @Test
  void retainsNoBoundThatExceedsAKey() {
    WeakReference<byte[]> bound = recordLongBound();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              System.gc();
              return bound.refersTo(null);
            });
  }

  private WeakReference<byte[]> recordLongBound() {
    byte[] bound = new byte[1 << 20];
    counts.recordCount(2, new KeyRange(bound, null), 3);
    return new WeakReference<>(bound);
  }
}
