package io.revmirror.client.internal.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class AttemptQueueTest implements EventLoop {
  private final Queue<Runnable> loopTasks = new ArrayDeque<>();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final List<Integer> startedAttempts = new ArrayList<>();
  private int pendingCallCount;
  private final AttemptQueue queue = new AttemptQueue(this, () -> pendingCallCount);

  @Test
  void attemptOfAnIdleClientWakesTheLoopAndStartsNoTimer() {
    submitAttempt(1);
    loopTasks.remove().run();
    submitAttempt(2);
    loopTasks.remove().run();

    assertThat(startedAttempts).containsExactly(1, 2);
    assertThat(timers).isEmpty();
  }

  @Test
  void busyClientCollectsAttemptsUntilAnIntervalHasNone() {
    pendingCallCount = AttemptQueue.MIN_BUSY_CALL_COUNT;
    submitAttempt(1);
    loopTasks.remove().run();
    submitAttempt(2);
    submitAttempt(3);
    assertThat(loopTasks).isEmpty();

    timers.remove().run();
    assertThat(startedAttempts).containsExactly(1, 2, 3);
    timers.remove().run();
    assertThat(timers).isEmpty();

    submitAttempt(4);
    loopTasks.remove().run();
    assertThat(startedAttempts).endsWith(4);
  }

  @Test
  void attemptThatArrivesDuringADrainGetsAnotherOne() {
    queue.execute(() -> submitAttempt(1));
    loopTasks.remove().run();
    assertThat(startedAttempts).isEmpty();

    loopTasks.remove().run();
    assertThat(startedAttempts).containsExactly(1);
  }

  @Override
  public void execute(Runnable task) {
    loopTasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public boolean isInEventLoop() {
    return true;
  }

  @Override
  public void close() {}

  private void submitAttempt(int attemptIndex) {
    queue.execute(() -> startedAttempts.add(attemptIndex));
  }
}
