package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.protocol.commit.CommitWindow;
import java.util.LongSummaryStatistics;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pool of 600 threads commits through a path with a fixed delay and one bottleneck. */
class WindowLimitTest {
  private static final int THREAD_COUNT = 600;
  private static final long SERVICE_NANOS = MICROSECONDS.toNanos(100);

  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final SendWindow window =
      new SendWindow(cluster.context, new WindowLimit(CommitWindow.MAX_SIZE, 32, 8));
  private LongSummaryStatistics latenciesMillis = new LongSummaryStatistics();
  private long delayNanos = MILLISECONDS.toNanos(2);
  private boolean hasJitter;
  private boolean isRepeating = true;
  private long bottleneckFreeNanos;

  @BeforeEach
  void startClient() {
    cluster.startClient();
    bottleneckFreeNanos = cluster.context.getNanoTime();
  }

  @Test
  void overloadKeepsTheThroughputWithAShortQueue() {
    startThreads();
    measureSecondAfter(8000);

    assertThat(latenciesMillis.getCount()).isGreaterThan(9900);
    assertThat(latenciesMillis.getMax()).as("51 ms with a full window").isLessThan(20);
  }

  @Test
  void distantClientUsesItsWholeCapacity() {
    delayNanos = MILLISECONDS.toNanos(100);
    startThreads();
    measureSecondAfter(700);

    assertThat(latenciesMillis.getCount()).isGreaterThan(4900);
  }

  @Test
  void distantClientGetsTheRateOfANearbyOneFromItsShare() {
    window.setShare(16);
    delayNanos = MILLISECONDS.toNanos(100);
    startThreads();
    measureSecondAfter(700);

    assertThat(latenciesMillis.getCount()).as("16 calls in each 10 ms").isBetween(1400L, 1700L);
  }

  @Test
  void laterDelayDoesNotEnlargeTheShare() {
    window.setShare(16);
    startThreads();
    cluster.scheduler.runForMillis(100);
    delayNanos = MILLISECONDS.toNanos(100);
    measureSecondAfter(60_000);

    assertThat(latenciesMillis.getCount()).isBetween(140L, 170L);
  }

  @Test
  void clientThatBecomesDistantDuringAnOverloadRegainsItsCapacity() {
    startThreads();
    cluster.scheduler.runForMillis(1000);
    delayNanos = MILLISECONDS.toNanos(100);
    measureSecondAfter(5000);

    assertThat(latenciesMillis.getCount()).isGreaterThan(4900);
  }

  @Test
  void jitterIsNotTakenForAQueue() {
    delayNanos = MILLISECONDS.toNanos(50);
    hasJitter = true;
    startThreads();
    measureSecondAfter(3000);

    assertThat(latenciesMillis.getCount()).as("1,280 at the floor").isGreaterThan(7000);
  }

  @Test
  void delayDoesNotLimitAClientWithoutAQueue() {
    window.setShare(32);
    for (int threadIndex = 0; threadIndex < 20; threadIndex++) {
      startCall();
    }
    cluster.scheduler.runForMillis(500);
    delayNanos = MILLISECONDS.toNanos(100);
    measureSecondAfter(0);

    assertThat(latenciesMillis.getCount()).isGreaterThan(190);
  }

  @Test
  void callsThatWaitForAHotEntryWithoutANoticeDoNotFillTheFloor() {
    window.setShare(32);
    for (int index = 0; index < 7; index++) {
      SendWindow.Slot waiting = window.requestSlot(1, SECONDS.toNanos(10));
      waiting.markSent();
      assertThat(waiting.reportBusyState()).isFalse();
    }
    startThreads();
    cluster.scheduler.runForMillis(500);
    delayNanos = MILLISECONDS.toNanos(100);
    measureSecondAfter(1000);

    assertThat(latenciesMillis.getCount()).isGreaterThanOrEqualTo(40);
  }

  @Test
  void onlyALastingWaitIsABacklog() {
    delayNanos = MILLISECONDS.toNanos(100);
    startThreads();
    cluster.scheduler.runForMillis(40);
    assertThat(window.hasBacklog()).isFalse();

    cluster.scheduler.runForMillis(20);
    assertThat(window.hasBacklog()).isTrue();

    isRepeating = false;
    cluster.scheduler.runForMillis(1000);
    assertThat(window.hasBacklog()).isFalse();
  }

  @Test
  void largerCapacityOfANewLeaderReleasesNothingBeforeAReply() {
    window.setShare(32);
    startThreads();
    cluster.scheduler.runForMillis(500);
    delayNanos = SECONDS.toNanos(2);
    cluster.scheduler.runForMillis(100);

    window.setShare(CommitWindow.MAX_SIZE);

    assertThat(window.getUsedSize()).isEqualTo(32);
  }

  @Test
  void burstAfterAnIdlePeriodStartsWithTheInitialSize() {
    delayNanos = MILLISECONDS.toNanos(100);
    startThreads();
    cluster.scheduler.runForMillis(1000);
    isRepeating = false;
    cluster.scheduler.runForMillis(1000);

    startThreads();

    assertThat(window.getUsedSize()).isEqualTo(32);
  }

  private void measureSecondAfter(int millis) {
    cluster.scheduler.runForMillis(millis);
    latenciesMillis = new LongSummaryStatistics();
    cluster.scheduler.runForMillis(1000);
  }

  private void startThreads() {
    for (int threadIndex = 0; threadIndex < THREAD_COUNT; threadIndex++) {
      startCall();
    }
  }

  private void startCall() {
    SendWindow.Slot slot = window.requestSlot(1, SECONDS.toNanos(10));
    Futures.addCallback(
        slot.admission,
        (_, refusal) -> {
          if (refusal == null) {
            sendCall(slot);
          }
        });
  }

  private void sendCall(SendWindow.Slot slot) {
    slot.markSent();
    long nowNanos = cluster.context.getNanoTime();
    bottleneckFreeNanos = Math.max(bottleneckFreeNanos, nowNanos) + SERVICE_NANOS;
    RandomGenerator random = cluster.scheduler.getRandom();
    long latencyNanos =
        bottleneckFreeNanos - nowNanos + (hasJitter ? random.nextLong(2 * delayNanos) : delayNanos);
    cluster
        .context
        .getLoop()
        .schedule(
            latencyNanos,
            () -> {
              latenciesMillis.accept(latencyNanos / 1_000_000);
              slot.release(/* isSaved= */ true);
              if (isRepeating) {
                startCall();
              }
            });
  }
}
