package io.revmirror.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminClientCloseTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void pendingAndLaterCallsFailWithClosed() throws IOException {
    try (SimulatedFleet fleet = new SimulatedFleet(1, 1, 0, 2_000_000)) {
      Machine machine = new Machine("admin", fleet.scheduler, fleet.network);
      AdminClient admin = new DefaultAdminClient(fleet.getEndpoints(), machine.startProcess());
      fleet.getNodeMachine(1).getProcess().pauseFor(TIMEOUT.toNanos());
      List<CompletableFuture<?>> pendingCalls = startCalls(admin);
      fleet.runInterval(1);
      assertThat(pendingCalls).noneMatch(CompletableFuture::isDone);

      admin.close();

      assertThat(pendingCalls).allSatisfy(AdminClientCloseTest::assertClosed);
      assertThat(startCalls(admin)).allSatisfy(AdminClientCloseTest::assertClosed);
    }
  }

  private static List<CompletableFuture<?>> startCalls(AdminClient admin) {
    return List.of(
        admin.getStatus(),
        admin.waitUntilReady(TIMEOUT),
        admin.compact(TIMEOUT),
        admin.transferLeadership(0, TIMEOUT),
        admin.removeMember(1, TIMEOUT),
        admin.verify(TIMEOUT));
  }

  private static void assertClosed(CompletableFuture<?> call) {
    assertThat(call).isCompletedExceptionally();
    assertThat(((RevmirrorException) call.exceptionNow()).getCode()).isEqualTo(ErrorCode.CLOSED);
  }
}
