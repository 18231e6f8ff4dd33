package io.revmirror.systemtests.simulation;

import static io.revmirror.server.quota.Quotas.UNLIMITED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.StoreClient;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.server.quota.Quotas;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery must renumber a row while the nodes report no free space. */
class RenumberingSpaceTest extends RecoveryFixture {
  private Quotas quotas = new Quotas(UNLIMITED_BYTES, UNLIMITED_BYTES, 1);

  RenumberingSpaceTest() throws IOException {
    super(3);
  }

  @Test
  void renumberingWaitsForSpaceAndReportsThat() throws IOException {
    StoreClient writer = connectClient();
    putValue(writer, "saved");
    List<Integer> followerIds = fleet.getFollowerIds();
    followerIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    assertThat(runTask(() -> catchThrowable(() -> writer.put(ROWS, "key", "unconfirmed"))))
        .isInstanceOf(OutcomeUnknownException.class);
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    followerIds.forEach(this::wipeDisk);
    for (int nodeId : nodeIds) {
      fleet.startNode(nodeId, _ -> quotas);
    }
    fleet.runInterval(3);

    var recovery = startRecovery(admin, List.of());
    fleet.runInterval(20);

    assertThat(nodeIds)
        .map(id -> waitForResult(waitForResult(fleet.getNode(id).getService()).getStatus()))
        .map(NodeStatus::detail)
        .anyMatch(detail -> detail.contains("cannot renumber"));
    quotas = Quotas.UNLIMITED;
    waitForResult(recovery);
    waitForResult(admin.waitUntilReady(TIMEOUT));
    assertThat(readValue(connectClient())).contains("unconfirmed");
  }
}
