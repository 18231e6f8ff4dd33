package io.revmirror.server.retrylock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.server.decision.Operation;
import io.revmirror.server.state.RecentChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LockQueueTest {
  private static final byte[] KEY = Keys.fromString("key");
  private static final CommitRequest REQUEST =
      new CommitRequest(
          new TransactionId(1, 1),
          0,
          List.of(),
          1,
          List.of(KEY),
          List.of(),
          List.of(),
          List.of(),
          Conflict.NO_GRANT,
          false,
          RetryTiming.UNKNOWN,
          "",
          null);

  private final LockQueue queue = new LockQueue(new SpaceKey(Keys.ROW_SPACE, KEY), null);

  @Test
  void fasterContendersAreThoseOfAPlainSearch() {
    SplittableRandom random = new SplittableRandom(1);
    Queue<RetryEstimate> waiters = new ArrayDeque<>();
    Queue<RetryEstimate> requests = new ArrayDeque<>();
    List<RetryEstimate> writes = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      long latencyNanos = MILLISECONDS.toNanos(random.nextInt(50));
      RetryEstimate estimate = new RetryEstimate(step, 0, latencyNanos, 0, step, false);
      switch (random.nextInt(9)) {
        case 0 -> {
          queue.addWaiter(createWaiter(estimate));
          waiters.add(estimate);
        }
        case 1 -> {
          queue.addRequest(new LockRequest(createWaiter(estimate), List.of(queue)));
          requests.add(estimate);
        }
        case 2 -> {
          queue.deferWrite(Operation.of(() -> {}, _ -> {}), estimate);
          writes.add(estimate);
        }
        case 3, 4 -> {
          var _ = queue.pollPromotableWaiter();
          waiters.poll();
        }
        case 5, 6 -> {
          if (requests.poll() != null) {
            queue.releaseLock();
          }
        }
        default -> {
          var _ = queue.drainDeferredWrites();
          writes.clear();
        }
      }
      long holdNanos = MILLISECONDS.toNanos(random.nextInt(100));

      assertThat(queue.listFasterContenders(holdNanos))
          .containsExactlyInAnyOrderElementsOf(
              Stream.of(waiters.stream(), requests.stream().skip(1), writes.stream())
                  .flatMap(contenders -> contenders)
                  .filter(contender -> contender.getHoldNanos() < holdNanos)
                  .toList());
    }
  }

  private LockWaiter createWaiter(RetryEstimate estimate) {
    RecentChange change = new RecentChange(Keys.ROW_SPACE, KEY, 2);
    return new LockWaiter(
        REQUEST, estimate.arrivalNanos(), estimate, List.of(), null, change, false, _ -> {}, queue);
  }
}
