package io.revmirror.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code recover} and its preview report the promotion of a replica, which cannot be undone. */
class RecoveryPromotionNoticeTest extends RecoveryFixture {
  RecoveryPromotionNoticeTest() throws IOException {
    super(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticeAppearsOnlyIfTheReplicaIsTheSource(boolean isVoterBehind) throws IOException {
    Machine machine = new Machine("replica", fleet.scheduler, fleet.network);
    waitForResult(admin.addMember(fleet.startReplica(4, machine), TIMEOUT));
    waitForResult(admin.waitUntilReady(TIMEOUT));
    StoreClient client = connectClient();
    if (isVoterBehind) {
      fleet.getNodeMachine(3).losePower();
      fleet.runInterval(2);
    }
    putValue(client, "first");
    fleet.runInterval(1);
    rebootOnly(List.of(3));
    ((DefaultAdminClient) admin).setEndpoints(List.of(fleet.getEndpoints().getLast()));
    List<String> lines = new ArrayList<>();
    RecoveryOptions options = new RecoveryOptions(List.of(1, 2), 0, TIMEOUT, lines::add);

    waitForResult(admin.previewRecovery(options));
    waitForResult(admin.recover(options));

    assertThat(lines)
        .filteredOn(line -> line.contains("becomes a voter"))
        .hasSize(isVoterBehind ? 2 : 0)
        .allMatch(line -> line.startsWith("node 4 "));
  }
}
