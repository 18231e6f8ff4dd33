package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StaleReadResult;
import io.revmirror.client.StoreClient;
import io.revmirror.client.View;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.snapshot.ClientPing;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.FetchReply;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link Mirror#readStale} on a machine of its own. */
class StaleReadTest extends RecoveryFixture {
  private static final Duration HOUR = Duration.ofHours(1);

  private final Machine machine = new Machine("mirror", fleet.scheduler, fleet.network);
  private final SimulatedProcess mirrorProcess;
  private final RevisionFloor floor = new RevisionFloor();
  private final Mirror mirror;

  StaleReadTest() throws IOException {
    super(3);
    machine.setIdentity(new Identity("service", Role.WRITER, List.of()));
    mirrorProcess = machine.startProcess();
    mirror = fleet.configureBuilder(Mirror.builder(), mirrorProcess).revisionFloor(floor).start();
    fleet.runInterval(1);
    putValue(mirror, "saved");
    fleet.runInterval(1);
  }

  @Test
  void outageEndsOnlyTheReadsThatAreOlderThanTheirBound() throws IOException {
    assertThat(readStale(HOUR).staleness()).isLessThan(Duration.ofSeconds(1));
    stopNodes();
    fleet.runInterval(60);

    StaleReadResult<Optional<String>> result = readStale(Duration.ofSeconds(61));

    assertThat(result.value()).contains("saved");
    assertThat(result.staleness()).isBetween(Duration.ofSeconds(60), Duration.ofSeconds(61));
    assertRefused(ErrorCode.STALE, "last confirmed", () -> mirror.read(View::getRevision));
    assertReadRefused(ErrorCode.STALE, "last confirmed", Duration.ofSeconds(59));
    startNodes(nodeIds);
    assertThat(readStale(HOUR).staleness()).isLessThan(Duration.ofSeconds(1));
    assertThat(mirror.getStatistics().staleReadCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundHoldsWhenTheCallbackEnds(boolean isThrowing) {
    stopNodes();

    assertRefused(
        ErrorCode.STALE,
        "more than 4.5 s stale",
        () ->
            mirror.readStale(
                Duration.ofMillis(4500),
                view -> {
                  ApplicationThread.sleepFor(process, SECONDS.toNanos(5));
                  return view.get(ROWS, isThrowing ? "absent" : "key").orElseThrow();
                }));
  }

  @Test
  void readNeverLacksACommitOfItsProcess() {
    StoreClient writer =
        runTask(
            () ->
                fleet
                    .configureBuilder(StoreClient.builder(), mirrorProcess)
                    .revisionFloor(floor)
                    .connect());
    // The mirror's stream stalls.
    nodeIds.forEach(
        id ->
            fleet
                .getNodeMachine(id)
                .getProcess()
                .setSendInterceptor(
                    message ->
                        message instanceof BatchFrame
                                || message instanceof CompressedBatchFrame
                                || message instanceof FetchReply
                            ? new ClientPing()
                            : message));
    long revision = putValue(writer, "later");
    stopNodes();
    fleet.runInterval(3);

    assertReadRefused(ErrorCode.STALE, "but the read needs " + revision, HOUR);
  }

  @Test
  void revokedIdentityStaysRefusedInALaterOutage() {
    waitForResult(admin.revokeIdentity("service", TIMEOUT));
    fleet.runInterval(1);
    assertReadRefused(ErrorCode.STALE, "is revoked", HOUR);

    stopNodes();
    fleet.runInterval(30);
    assertReadRefused(ErrorCode.STALE, "last confirmed", HOUR);
  }

  @Test
  void copyWithALostCommitIsRefused() throws IOException {
    SimulatedDisk.Image oldDisk = fleet.getNodeMachine(1).getDisk().copyImage();
    putValue(mirror, "lost");
    nodeIds.forEach(this::wipeDisk);
    fleet.getNodeMachine(1).getDisk().restoreImage(oldDisk);
    startNodes(nodeIds);
    recoverWithout(List.of());
    fleet.runInterval(3);

    assertReadRefused(ErrorCode.HISTORY_MISMATCH, "lacks the commit", HOUR);
  }

  @Test
  void mirrorThatNeverCaughtUpIsRefused() {
    stopNodes();
    Mirror late = fleet.configureBuilder(Mirror.builder(), process).start();

    assertRefused(
        ErrorCode.NOT_READY, "not caught up", () -> late.readStale(HOUR, View::getRevision));
  }

  @Test
  void refusesAnAgeThatIsNotPositive() {
    assertThatThrownBy(() -> mirror.readStale(Duration.ZERO, View::getRevision))
        .hasMessageContaining("maxAge must be positive");
  }

  private void stopNodes() {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
  }

  private StaleReadResult<Optional<String>> readStale(Duration maxAge) {
    return runTask(() -> mirror.readStale(maxAge, view -> view.get(ROWS, "key")));
  }

  private void assertReadRefused(ErrorCode expectedCode, String message, Duration maxAge) {
    assertRefused(expectedCode, message, () -> mirror.readStale(maxAge, View::getRevision));
  }
}
