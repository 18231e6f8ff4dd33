package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A window of 10 calls of 10 ms, which completes 1,000 calls a second. */
class SendWindowTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);
  private final SendWindow window = new SendWindow(cluster.context, new WindowLimit(10, 10, 1));
  private final List<Long> admittedWaitsMillis = new ArrayList<>();
  private final List<Long> refusedWaitsMillis = new ArrayList<>();
  private int callMillis = 10;

  @BeforeEach
  void startClient() {
    cluster.startClient();
  }

  @Test
  void threadPoolWhoseWaitFitsTheTimeoutIsNeverRefused() {
    for (int threadIndex = 0; threadIndex < 2000; threadIndex++) {
      repeatCalls();
    }
    cluster.scheduler.runForMillis(10_000);

    assertThat(refusedWaitsMillis).isEmpty();
    assertThat(admittedWaitsMillis).hasSizeGreaterThan(9900);
  }

  @Test
  void lastingOverloadIsRefusedOnArrivalAndKeepsTheThroughput() {
    offerCalls(4, 20_000);
    admittedWaitsMillis.clear();
    refusedWaitsMillis.clear();
    offerCalls(4, 5000);

    assertThat(admittedWaitsMillis).hasSizeGreaterThan(4900).allMatch(wait -> wait < 5100);
    assertThat(refusedWaitsMillis).hasSizeGreaterThan(14_000).containsOnly(0L);
  }

  @Test
  void failoverRefusesNothing() {
    callMillis = 1000;
    offerCalls(1, 1000);
    callMillis = 5;
    offerCalls(1, 3000);

    assertThat(refusedWaitsMillis).isEmpty();
    assertThat(admittedWaitsMillis.getLast()).isZero();
  }

  @Test
  void burstWithAStallIsNotRefusedForItsPastRate() {
    offerCalls(2, 1000);
    callMillis = 2000;
    offerCalls(2, 1500);
    callMillis = 5;
    offerCalls(1, 6000);

    assertThat(refusedWaitsMillis).isEmpty();
    assertThat(admittedWaitsMillis.getLast()).isZero();
  }

  @Test
  void callIsRefusedAfterThreeQuartersOfItsTimeout() {
    window.requestSlot(10, TIMEOUT_NANOS).markSent();
    SendWindow.Slot waiting = window.requestSlot(1, SECONDS.toNanos(1));

    cluster.scheduler.runForMillis(700);
    assertThat(waiting.admission).isNotDone();
    cluster.runTwoTicks();
    assertThat(waiting.admission.exceptionNow())
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
  }

  @Test
  void callBehindOneWithALongerTimeoutIsRefusedInTime() {
    window.requestSlot(10, TIMEOUT_NANOS).markSent();
    SendWindow.Slot first = window.requestSlot(1, TIMEOUT_NANOS);
    SendWindow.Slot second = window.requestSlot(1, SECONDS.toNanos(1));

    cluster.scheduler.runForMillis(800);

    assertThat(first.admission).isNotDone();
    assertThat(second.admission).isCompletedExceptionally();
  }

  @Test
  void slowBodyCountsAgainOnlyOnceItSends() {
    SendWindow.Slot slow = window.requestSlot(10, TIMEOUT_NANOS);
    SendWindow.Slot waiting = window.requestSlot(1, TIMEOUT_NANOS);
    assertThat(waiting.admission).isNotDone();

    cluster.runTwoTicks();
    assertThat(waiting.admission).isCompleted();
    slow.markSent();
    assertThat(window.getUsedSize()).isEqualTo(11);
  }

  private void offerCalls(int callsPerMillisecond, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      for (int count = 0; count < callsPerMillisecond; count++) {
        startCall(() -> {});
      }
      cluster.scheduler.runForMillis(1);
    }
  }

  private void repeatCalls() {
    startCall(this::repeatCalls);
  }

  private void startCall(Runnable onCompleted) {
    long startNanos = cluster.context.getNanoTime();
    SendWindow.Slot slot = window.requestSlot(1, TIMEOUT_NANOS);
    Futures.addCallback(
        slot.admission,
        (_, refusal) -> {
          (refusal == null ? admittedWaitsMillis : refusedWaitsMillis)
              .add((cluster.context.getNanoTime() - startNanos) / 1_000_000);
          if (refusal == null) {
            slot.markSent();
            cluster
                .context
                .getLoop()
                .schedule(
                    MILLISECONDS.toNanos(callMillis),
                    () -> {
                      slot.release();
                      onCompleted.run();
                    });
          }
        });
  }
}
