package io.revmirror.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The known issues of {@code recover} that need an operator: journal/recovery-audit.md. */
class RecoveryOutageTest extends RecoveryFixture {
  RecoveryOutageTest() throws IOException {
    super(3);
    waitForResult(admin.revokeIdentity("stolen", TIMEOUT));
    fleet.runInterval(1);
  }

  @Test
  void memberOnADiskFromBeforeTheRecoveryCatchesUp() throws IOException {
    SimulatedDisk.Image oldDisk = fleet.getNodeMachine(1).getDisk().copyImage();
    restartWithEmptyDisks(List.of(2, 3));
    recoverWithout(List.of());

    startOnDisk(1, oldDisk);
    fleet.runInterval(10);

    ExpectedFailure.assertFails(
        "node 1 is ready",
        () -> assertThat(fleet.getNode(1).isReady()).as("node 1 is ready").isTrue());
    wipeDisk(1);
    startNodes(List.of(1));
    waitForResult(admin.waitUntilReady(TIMEOUT));
  }

  @Test
  void absentNodeWithARevokedIdentityExits() throws IOException {
    rebootOnly(List.of(1, 2));
    recoverWithout(List.of(3));

    fleet.getNodeMachine(3).setIdentity(new Identity("stolen", Role.NODE, List.of()));
    startNodes(List.of(3));
    fleet.runInterval(10);

    assertThat(fleet.getNode(3).isReady()).isFalse();
    ExpectedFailure.assertFails(
        "to be done", () -> assertThat(fleet.getNode(3).getTermination()).isDone());
  }

  @Test
  void absentMajorityThatCannotReachTheNewClusterElectsNoLeader() throws IOException {
    List<Integer> absentIds = List.of(2, 3);
    absentIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    fleet.runInterval(3);
    waitForResult(startRecovery(admin, absentIds));

    List<Machine> absentMachines = absentIds.stream().map(fleet::getNodeMachine).toList();
    fleet.network.blockLinks(absentMachines, List.of(fleet.getNodeMachine(1)), TIMEOUT.toNanos());
    startNodes(absentIds);

    // A known issue: journal/bug-absent-majority-elects-leader.md.
    ExpectedFailure.assertFails(
        "leaders of the old cluster",
        () ->
            assertThat(absentIds)
                .as("leaders of the old cluster")
                .noneMatch(id -> fleet.getNode(id).isLeader()));
  }

  @Test
  void copyThatWasRecoveredAsASoleVoterStopsNoOriginal() throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    SimulatedDisk.Image original = fleet.getNodeMachine(1).getDisk().copyImage();
    startNodes(List.of(1));
    waitForResult(startRecovery(admin, List.of(2, 3)));
    fleet.getNodeMachine(1).losePower();
    SimulatedDisk.Image copy = fleet.getNodeMachine(1).getDisk().copyImage();
    startOnDisk(1, original);
    startNodes(List.of(2, 3));
    assertThat(nodeIds).allMatch(id -> fleet.getNode(id).isReady());

    wipeDisk(1);
    fleet.getNodeMachine(1).getDisk().restoreImage(copy);
    fleet.startNode(1);
    fleet.scheduler.runForMillis(5000);

    ExpectedFailure.assertFails(
        "not to be done", () -> assertThat(fleet.getNode(2).getTermination()).isNotDone());
  }

  private void startOnDisk(int nodeId, SimulatedDisk.Image image) throws IOException {
    wipeDisk(nodeId);
    fleet.getNodeMachine(nodeId).getDisk().restoreImage(image);
    startNodes(List.of(nodeId));
  }
}
