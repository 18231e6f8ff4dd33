package io.revmirror.client.internal.cluster;

import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.client.internal.ProcessHistory.ClusterState;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.rpc.RpcConnection;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, history and leader to which a client is bound, and so the nodes that it admits.
 * Loop-confined, unless a method is marked as thread-safe.
 *
 * <p>{@link ClusterSelector} selects the first cluster id. It changes only to that of a recovered
 * cluster which has kept everything that the process has seen (P12). The client ignores nodes of
 * other clusters, nodes with a revoked certificate, nodes whose history contradicts the {@link
 * ProcessHistory}, and nodes whose term is below that of the last leader that the {@link
 * LeaderVerifier} has passed.
 */
final class ClusterBinding {
  private final ProcessHistory processHistory;
  private final LeaderVerifier verifier;

  private volatile @Nullable UUID clusterId;

  /** A placeholder until the client is bound. */
  private volatile ClusterState clusterState = new ProcessHistory().getClusterState(new UUID(0, 0));

  private volatile RevocationList revocations = new RevocationList();
  private long acceptedTerm;
  private int acceptedLeaderId;

  ClusterBinding(ProcessHistory processHistory, LeaderVerifier verifier) {
    this.processHistory = processHistory;
    this.verifier = verifier;
  }

  void inheritState(ClusterBinding previous) {
    clusterId = previous.clusterId;
    clusterState = previous.clusterState;
    revocations = previous.revocations;
    acceptedTerm = previous.acceptedTerm;
    acceptedLeaderId = previous.acceptedLeaderId;
  }

  /** Thread-safe. */
  @Nullable UUID getClusterId() {
    return clusterId;
  }

  /** Thread-safe. */
  ClusterState getClusterState() {
    return clusterState;
  }

  /** Thread-safe. */
  RevocationList getRevocations() {
    return revocations;
  }

  long getAcceptedTerm() {
    return acceptedTerm;
  }

  void bindCluster(UUID selectedId) {
    clusterState = processHistory.getClusterState(selectedId);
    clusterId = selectedId;
    acceptedTerm = 0;
  }

  /** Returns whether the client may follow the successor behind {@code connection}. */
  boolean tryRecordSuccessor(RpcConnection connection) {
    return verifier.findVerifiedTopology(connection) != null
        && processHistory
            .getClusterState(connection.getWelcome().clusterId())
            .tryRecordRevision(connection.getHistory(), 0);
  }

  /** Accepts the leader that {@code connection} names, if it is verified and of a later term. */
  void acceptVerifiedLeader(RpcConnection connection) {
    Topology verified = verifier.findVerifiedTopology(connection);
    if (verified != null && verified.term() > acceptedTerm && tryRecordRevision(connection, 0)) {
      acceptedTerm = verified.term();
      acceptedLeaderId = verified.leaderId();
    }
  }

  /** See {@link ClusterConnections#tryRecordRevision}. */
  boolean tryRecordRevision(RpcConnection connection, long revision) {
    return isOwnCluster(connection)
        && !isRevoked(connection)
        && clusterState.tryRecordRevision(connection.getHistory(), revision);
  }

  /** A second leader of the accepted term is in a copy of the cluster. */
  boolean isAdmitted(RpcConnection connection) {
    Topology topology = connection.getTopology();
    return isOwnCluster(connection)
        && !isRevoked(connection)
        && (topology.leaderId() == 0
            ? topology.term() >= acceptedTerm
            : topology.term() == acceptedTerm && topology.leaderId() == acceptedLeaderId)
        && verifier.findMismatch(connection) == null
        && clusterState.findConflict(connection.getHistory()) == null;
  }

  boolean isOwnCluster(RpcConnection connection) {
    return connection.getWelcome().clusterId().equals(clusterId);
  }

  boolean isSuccessor(RpcConnection connection) {
    return clusterId != null && connection.getHistory().predecessorIds().contains(clusterId);
  }

  boolean isRevoked(RpcConnection connection) {
    return !connection.isLoopback() && revocations.isRevoked(connection.getIdentity());
  }
}
