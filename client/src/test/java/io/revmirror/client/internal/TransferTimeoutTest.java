package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferTimeoutTest {
  private final TransferTimeout timeout = new TransferTimeout();

  @Test
  void runsOnlyFromAnAbortedTransferToTheNextBatch() {
    assertThat(timeout.isRunning(-1)).isFalse();
    timeout.onTransferAborted(0);
    assertThat(timeout.isRunning(1)).isTrue();
    timeout.onBatch();
    assertThat(timeout.isRunning(2)).isFalse();
  }

  @Test
  void doublesOnlyAfterItHasExpired() {
    timeout.onTransferAborted(0);
    timeout.onTransferAborted(SECONDS.toNanos(10));
    assertThat(timeout.isRunning(SECONDS.toNanos(29))).isTrue();
    assertThat(timeout.isRunning(SECONDS.toNanos(30))).isFalse();

    timeout.onTransferAborted(SECONDS.toNanos(30));
    assertThat(timeout.isRunning(SECONDS.toNanos(69))).isTrue();
    assertThat(timeout.isRunning(SECONDS.toNanos(70))).isFalse();
  }
}
