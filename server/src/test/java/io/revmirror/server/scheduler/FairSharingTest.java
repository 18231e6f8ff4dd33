package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FairSharingTest {
  private final Queue<Runnable> workerTasks = new ArrayDeque<>();
  private long nowNanos;

  @Test
  void clientsGetEqualTimeWhateverTheirTasksCost() {
    FairExecutor executor = new FairExecutor(workerTasks::add, 1, () -> nowNanos);
    long[] taskMillis = {1, 7, 50};
    long[] usedMillis = new long[taskMillis.length];
    for (int index = 0; index < 6000; index++) {
      int clientId = index % taskMillis.length;
      executor
          .getExecutor(clientId)
          .execute(
              () -> {
                usedMillis[clientId] += taskMillis[clientId];
                nowNanos += MILLISECONDS.toNanos(taskMillis[clientId]);
              });
    }
    while (nowNanos < SECONDS.toNanos(3)) {
      workerTasks.remove().run();
    }
    assertThat(Arrays.stream(usedMillis)).allMatch(millis -> millis >= 950 && millis <= 1060);
  }

  @Test
  void oneClientOccupiesOneThread() {
    FairExecutor executor = new FairExecutor(workerTasks::add, 3, () -> nowNanos);
    for (int clientId : new int[] {1, 1, 1, 2}) {
      executor.getExecutor(clientId).execute(() -> {});
    }
    assertThat(workerTasks).hasSize(2);
  }

  @Test
  void eachClientMayHoldAsMuchMemoryAsRemainsFree() {
    MemoryBudget budget = new MemoryBudget(1023, () -> 0);
    for (int clientId = 1; clientId <= 5; clientId++) {
      while (budget.tryMakeRoom(clientId, 0)) {
        budget.addBytes(clientId, 1);
      }
      assertThat(budget.getClientBytes(clientId)).isEqualTo(1024 >> clientId);
    }
    assertThat(budget.addBytes(1, -512)).isZero();
    assertThat(budget.tryMakeRoom(2, 0)).isTrue();
  }

  @Test
  void cancelsStalledResponsesBeforeRefusingAClient() {
    AtomicLong nowNanos = new AtomicLong();
    MemoryBudget budget = new MemoryBudget(1000, nowNanos::get);
    List<Long> canceledClientIds = new ArrayList<>();
    List<MemoryBudget.UnsentResponse> responses = new ArrayList<>();
    for (long clientId : new long[] {1, 2, 3}) {
      budget.addBytes(clientId, 300);
      responses.add(
          budget.addResponse(
              clientId,
              () -> budget.addBytes(clientId, -300),
              () -> canceledClientIds.add(clientId),
              () -> false));
    }
    assertThat(budget.tryMakeRoom(4, 50)).isTrue();
    assertThat(budget.tryMakeRoom(4, 51)).isFalse();
    assertThat(canceledClientIds).isEmpty();

    budget.makeRoom(3);
    assertThat(canceledClientIds).containsExactly(3L);
    nowNanos.set(2_000_000_000);
    assertThat(budget.tryMakeRoom(4, 350)).isTrue();
    responses.forEach(budget::releaseResponse);
    assertThat(canceledClientIds).containsExactly(3L, 1L);
    assertThat(List.of(1L, 2L, 3L)).allMatch(clientId -> budget.getClientBytes(clientId) == 0);
  }

  @Test
  void clientThatCannotBeRefusedKeepsItsFewResponsesWhenAnotherFillsTheBudget() {
    MemoryBudget budget = new MemoryBudget(1000, () -> 0);
    List<Long> canceledClientIds = new ArrayList<>();
    budget.addBytes(1, 100);
    budget.addResponse(
        1, () -> budget.addBytes(1, -100), () -> canceledClientIds.add(1L), () -> false);
    budget.addBytes(2, 900);

    budget.makeRoom(1);

    assertThat(canceledClientIds).isEmpty();
  }
}
