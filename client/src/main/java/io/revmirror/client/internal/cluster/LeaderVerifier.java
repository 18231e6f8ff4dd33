package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.CachedPosition;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.client.internal.ProcessHistory.ClusterState;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.rpc.RpcConnection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks with a quorum read that a leader has every revision that the process has seen.
 * Loop-confined.
 *
 * <p>Only that read shows a loss: a node that lags or was deposed fails it, or catches up before it
 * answers. A result belongs to one connection, because a store whose disks were rolled back repeats
 * its terms.
 */
final class LeaderVerifier {
  private static final long CHECK_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** {@code mismatch} is null if the check has passed. */
  private record QuorumRead(
      Topology topology, List<CachedPosition> cachedPositions, @Nullable String mismatch) {}

  private final ProcessHistory process;
  private final Runnable resultHandler;
  private final Set<RpcConnection> pendingConnections = new HashSet<>();
  private final Map<RpcConnection, QuorumRead> readsByConnection = new HashMap<>();

  LeaderVerifier(ProcessHistory process, Runnable resultHandler) {
    this.process = process;
    this.resultHandler = resultHandler;
  }

  /**
   * Starts the check of the leader that {@code connection} reports, unless it has been checked.
   *
   * @param isOwnCluster whether to omit the read if the process has seen nothing of that cluster
   */
  void checkLeader(RpcConnection connection, boolean isOwnCluster) {
    Topology topology = connection.getTopology();
    if (topology.leaderId() == 0 || hasCheckedTopology(connection)) {
      return;
    }
    ClusterState state = getClusterState(connection);
    List<CachedPosition> cachedPositions = state.getCachedPositions();
    long requiredRevision = state.getRequiredRevision();
    if (isOwnCluster && requiredRevision == 0 && findConflict(connection) == null) {
      recordRead(connection, new QuorumRead(topology, cachedPositions, null));
    } else if (pendingConnections.add(connection)) {
      Futures.addCallback(
          connection.call(new DelayProbe(), DelayProbe.class, CHECK_TIMEOUT_NANOS),
          (reply, _) -> {
            pendingConnections.remove(connection);
            if (reply != null) {
              String mismatch =
                  reply.revision() < requiredRevision
                      ? state.describeMissingRevision(requiredRevision)
                      : findConflict(connection);
              recordRead(connection, new QuorumRead(topology, cachedPositions, mismatch));
              resultHandler.run();
            }
          });
    }
  }

  boolean hasResult(RpcConnection connection) {
    return readsByConnection.containsKey(connection);
  }

  /** Returns the topology of the last check of {@code connection} if it has passed, else null. */
  @Nullable Topology findVerifiedTopology(RpcConnection connection) {
    QuorumRead read = readsByConnection.get(connection);
    return read == null || read.mismatch() != null ? null : read.topology();
  }

  /** Returns how the store behind a checked {@code connection} violates P12, or null. */
  @Nullable String findMismatch(RpcConnection connection) {
    QuorumRead read = readsByConnection.get(connection);
    return read == null ? null : read.mismatch();
  }

  /** A passed check is repeated if the process has since seen a history that contradicts it. */
  private boolean hasCheckedTopology(RpcConnection connection) {
    QuorumRead read = readsByConnection.get(connection);
    return read != null
        && read.topology().equals(connection.getTopology())
        && read.cachedPositions().equals(getClusterState(connection).getCachedPositions())
        && (read.mismatch() != null || findConflict(connection) == null);
  }

  private @Nullable String findConflict(RpcConnection connection) {
    return getClusterState(connection).findConflict(connection.getHistory());
  }

  private void recordRead(RpcConnection connection, QuorumRead read) {
    readsByConnection.keySet().removeIf(checked -> !checked.isOpen());
    readsByConnection.put(connection, read);
  }

  private ClusterState getClusterState(RpcConnection connection) {
    return process.getClusterState(connection.getWelcome().clusterId());
  }
}
