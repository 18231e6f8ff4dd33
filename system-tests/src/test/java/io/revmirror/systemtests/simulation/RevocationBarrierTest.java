package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The duration of a barrier under each fault in simulated time, and the read that follows it. */
class RevocationBarrierTest {
  private static final long FAULT_NANOS = SECONDS.toNanos(60);
  private static final long MAX_HEALTHY_MILLIS = 20;
  private static final long MAX_EXPIRY_MILLIS = 2200;
  private static final byte[] KEY = {1};

  private final SimulatedFleet fleet;
  private final Machine mirrorMachine;
  private final Machine writerMachine;
  private final Mirror mirror;
  private final StoreClient writer;
  private final int sourceId;

  RevocationBarrierTest() throws IOException {
    fleet = new SimulatedFleet(1, 5, 0, MILLISECONDS.toNanos(2));
    mirrorMachine = new Machine("mirror", fleet.scheduler, fleet.network);
    writerMachine = new Machine("writer", fleet.scheduler, fleet.network);
    mirror = fleet.configureBuilder(Mirror.builder(), mirrorMachine.startProcess()).start();
    writer = fleet.configureBuilder(StoreClient.builder(), writerMachine.startProcess()).connect();
    fleet.runInterval(1);
    commitRow();
    assertThat(mirror.getStatistics().state()).isEqualTo(MirrorState.READY);
    sourceId = mirror.getStatistics().sourceNodeId();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void healthyMirrorConfirmsWithinRoundTrips() {
    for (int count = 0; count < 20; count++) {
      assertThat(measureBarrierMillis()).isLessThan(MAX_HEALTHY_MILLIS);
    }
  }

  @Test
  void mirrorThatChangedItsSourceConfirmsToTheFormerOne() {
    fleet.network.addFixedDelay(
        List.of(fleet.getNodeMachine(sourceId)),
        List.of(mirrorMachine),
        MILLISECONDS.toNanos(20),
        FAULT_NANOS);
    assertThat(
            fleet.scheduler.runUntil(
                () -> mirror.getStatistics().sourceNodeId() != sourceId, FAULT_NANOS))
        .isTrue();
    assertThat(measureBarrierMillis()).isBetween(20L, 20 + MAX_HEALTHY_MILLIS);
  }

  @Test
  void mirrorConfirmsOnNewConnectionsAfterReset() {
    resetAllConnectionsOfMirror();
    assertThat(measureBarrierMillis()).isLessThan(400);
  }

  @Test
  void closedMirrorReleasesItsPermits() {
    ApplicationThread.start(mirrorMachine.getProcess(), mirror::close);
    assertThat(measureBarrierMillis(commitRow())).isLessThan(MAX_HEALTHY_MILLIS);
  }

  @Test
  void suspendedMirrorDelaysOnlyTheFirstBarrier() {
    mirrorMachine.getProcess().pauseFor(FAULT_NANOS);
    assertWaitsOnceForExpiry();
  }

  @Test
  void isolatedMirrorKeepsItsPermitAfterItsConnectionsClose() {
    fleet.network.blockLinks(fleet.network.getMachines(), List.of(mirrorMachine), FAULT_NANOS);
    resetAllConnectionsOfMirror();
    assertWaitsOnceForExpiry();
  }

  @Test
  void permitsOfKilledNodeExpire() {
    isolateMirror();
    fleet.getNodeMachine(sourceId).killProcess();
    assertWaitsOnceForExpiry();
  }

  @Test
  void restartedNodeDoesNotConfirmForItsPreviousProcess() throws IOException {
    isolateMirror();
    fleet.getNodeMachine(sourceId).killProcess();
    fleet.startNode(sourceId);
    assertWaitsOnceForExpiry();
  }

  @Test
  void newLeaderWaitsForIssuersOfThePreviousTerm() {
    List<Integer> leaderIds = new ArrayList<>(List.of(1, 2, 3, 4, 5));
    leaderIds.removeAll(fleet.getFollowerIds());
    isolateMirror();
    fleet.getNodeMachine(sourceId).killProcess();
    fleet.getNodeMachine(leaderIds.getFirst()).killProcess();
    long revision = commitRow();
    assertThat(measureBarrierMillis(revision)).isLessThan(MAX_EXPIRY_MILLIS);
    assertNoReadBelow(revision);
  }

  @Test
  void failsWithoutMajority() {
    long revision = commitRow();
    fleet.getFollowerIds().subList(0, 3).forEach(id -> fleet.getNodeMachine(id).killProcess());
    assertBarrierFails(revision, ErrorCode.NO_QUORUM);
  }

  @Test
  void rejectsFutureRevisionAndRaisesNoFloor() {
    long revision = commitRow();
    assertBarrierFails(revision + 1, ErrorCode.FUTURE_REVISION);
    assertBarrierFails(Long.MAX_VALUE, ErrorCode.FUTURE_REVISION);
    assertThatThrownBy(() -> writer.waitForPropagation(0))
        .isInstanceOf(IllegalArgumentException.class);
    fleet.runInterval(3);
    assertThat(mirror.read(View::getRevision).revision()).isEqualTo(revision);
  }

  /** Each call of {@code resetConnections} resets a random half. */
  private void resetAllConnectionsOfMirror() {
    for (int count = 0; count < 20; count++) {
      fleet.network.resetConnections(mirrorMachine.getProcess());
    }
  }

  private void isolateMirror() {
    fleet.network.blockLinks(fleet.network.getMachines(), List.of(mirrorMachine), FAULT_NANOS);
    fleet.network.blockLinks(List.of(mirrorMachine), fleet.network.getMachines(), FAULT_NANOS);
  }

  private void assertWaitsOnceForExpiry() {
    assertThat(measureBarrierMillis()).isBetween(1800L, MAX_EXPIRY_MILLIS);
    fleet.runInterval(1);
    assertThat(measureBarrierMillis()).isLessThan(MAX_HEALTHY_MILLIS);
  }

  private void assertBarrierFails(long revision, ErrorCode expectedCode) {
    runOnWriter(
        () -> {
          assertThatThrownBy(() -> writer.waitForPropagation(revision))
              .isInstanceOfSatisfying(
                  RevmirrorException.class,
                  failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
          return 0;
        });
  }

  private void assertNoReadBelow(long revision) {
    try {
      assertThat(mirror.read(View::getRevision).revision()).isGreaterThanOrEqualTo(revision);
    } catch (UnavailableException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.STALE);
    }
  }

  private long measureBarrierMillis() {
    long revision = commitRow();
    long durationMillis = measureBarrierMillis(revision);
    assertNoReadBelow(revision);
    return durationMillis;
  }

  private long measureBarrierMillis(long revision) {
    long startNanos = fleet.scheduler.getNowNanos();
    return runOnWriter(
        () -> {
          writer.waitForPropagation(revision);
          return (fleet.scheduler.getNowNanos() - startNanos) / 1_000_000;
        });
  }

  private long commitRow() {
    return runOnWriter(() -> writer.put(KEY, KEY).revision());
  }

  private long runOnWriter(LongSupplier task) {
    AtomicLong result = new AtomicLong(-1);
    ApplicationThread.start(writerMachine.getProcess(), () -> result.set(task.getAsLong()));
    assertThat(fleet.scheduler.runUntil(() -> result.get() >= 0, SECONDS.toNanos(30))).isTrue();
    return result.get();
  }
}
