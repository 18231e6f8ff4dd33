package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.FeedOptions;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Requests that a node's client loops handle after the node has closed its engine. */
class StoppingNodeTest {
  private static final int FEED_COUNT = 40;

  @Test
  void scopedSubscriptionIsRefusedAsNotReady() throws IOException {
    try (SimulatedFleet fleet = new SimulatedFleet(1, 1, 1, MILLISECONDS.toNanos(20))) {
      fleet.runOnFirstMirror(mirror -> mirror.createKeyspace("scoped/"));
      SimulatedFleet.Member member = fleet.members.getFirst();
      SimulatedProcess application = member.machine().getProcess();
      SimulatedProcess node = fleet.getNodeMachine(1).getProcess();
      List<Failure> failures = new ArrayList<>();
      node.setSendInterceptor(
          message -> {
            if (message instanceof Failure failure) {
              failures.add(failure);
            }
            return message;
          });
      AtomicBoolean hasSubscribed = new AtomicBoolean();
      application.setSendInterceptor(
          message -> {
            if (message instanceof Subscribe && !hasSubscribed.getAndSet(true)) {
              // The requests queue up during the pause, and the node stops when it ends.
              node.pauseFor(MILLISECONDS.toNanos(100));
              fleet.scheduler.schedule(
                  MILLISECONDS.toNanos(90),
                  () -> {
                    var _ = fleet.getNode(1).closeAsync();
                  });
            }
            return message;
          });

      FeedOptions options = FeedOptions.DEFAULT.withKeyspaces("scoped/");
      for (int count = 0; count < FEED_COUNT; count++) {
        ApplicationThread.start(
            application,
            () -> {
              var _ = member.mirror().subscribe(options);
            });
      }
      fleet.scheduler.runForMillis(500);

      assertThat(failures)
          .filteredOn(failure -> failure.message().contains("the engine was closed"))
          .isNotEmpty()
          .allMatch(failure -> failure.code() == ErrorCode.NOT_READY);
    }
  }
}
