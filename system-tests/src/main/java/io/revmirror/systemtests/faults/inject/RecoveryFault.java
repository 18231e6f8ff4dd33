package io.revmirror.systemtests.faults.inject;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.testbed.ClusterAddress;
import io.revmirror.systemtests.faults.testbed.Progress;
import io.revmirror.systemtests.faults.testbed.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/** All machines reboot, one never returns, and an operator recovers the cluster and replaces it. */
final class RecoveryFault {
  private RecoveryFault() {}

  static void recoverWithoutNode(FaultContext fault) throws IOException, InterruptedException {
    ServerProcess lostNode = fault.getNode();
    fault.nodes().parallelStream().forEach(node -> node.getProcess().kill());
    for (ServerProcess node : fault.nodes().subList(1, fault.nodes().size())) {
      node.removeMarker();
      node.start();
    }
    fault.recordQuorumLoss();
    fault.nodes().stream().skip(1).forEach(fault.cluster()::waitUntilStarted);
    RecoveryOptions options = RecoveryOptions.ofAbsentIds(List.of(lostNode.getNodeId()));
    RecoveryPlan plan =
        fault
            .cluster()
            .runAdminOperation(
                "a recovery", (admin, _) -> admin.recover(options.withTimeout(Progress.TIMEOUT)))
            .plan();
    fault.recordEvent(readRecovery(fault, plan));

    ServerProcess newNode = fault.cluster().startSpareNode();
    Member member = new Member(newNode.getNodeId(), newNode.getPeerEndpoint(), true);
    fault
        .cluster()
        .runAdminOperation(
            "the addition of a voter", (admin, timeout) -> admin.addMember(member, timeout));
    MembershipFaults.completeReplacement(fault, newNode);
  }

  /**
   * Reads the tail and its renumbering from the history, which no other fault compacts meanwhile.
   */
  private static Event.Recovery readRecovery(FaultContext fault, RecoveryPlan plan) {
    String keyPrefix = fault.fleet().getSchema().getKeyPrefix();
    ClusterAddress address = fault.cluster().getAddress();
    Path tlsDirectory = address.tlsDirectory();
    try (Environment environment =
            SystemEnvironment.create(
                tlsDirectory == null ? null : TlsConfig.ofDirectory(tlsDirectory));
        ChangeStream stream =
            new ChangeStream(environment, new ClusterSelector(address.endpoints(), null))) {
      StreamPosition end = stream.readCurrentPosition().join();
      Event.Recovery recovery =
          new Event.Recovery(
              plan.committedRevision(),
              plan.lastRevision(),
              end.history().skippedRanges().getLast().beforeRevision(),
              new HashMap<>(),
              new TreeMap<>());
      stream
          .follow(
              plan.committedRevision(),
              OptionalLong.empty(),
              batch -> {
                recordBatch(batch, keyPrefix, recovery);
                return batch.getRevision() < end.revision();
              })
          .getCompletion()
          .join();
      return recovery;
    }
  }

  private static void recordBatch(ChangeBatch batch, String keyPrefix, Event.Recovery recovery) {
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      long revision = cursor.getRevision();
      boolean isRenumbering = cursor.getOrigin().filter(CommitOrigin::isRenumbering).isPresent();
      while (cursor.nextChange()) {
        String storedKey = cursor.isRowChange() ? new String(cursor.copyKey(), UTF_8) : "";
        if (!storedKey.startsWith(keyPrefix)) {
          continue;
        }
        String key = storedKey.substring(keyPrefix.length());
        if (isRenumbering && revision > recovery.lastRevision()) {
          recovery.renumberedKeys().computeIfAbsent(revision, _ -> new ArrayList<>()).add(key);
        } else if (!isRenumbering && recovery.isInTail(revision)) {
          recovery.firstRevisionsByKey().putIfAbsent(key, revision);
        }
      }
    }
  }
}
