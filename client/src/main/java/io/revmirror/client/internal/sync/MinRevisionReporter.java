package io.revmirror.client.internal.sync;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.replica.ReplicaWaiters;
import io.revmirror.protocol.propagation.MinRevisionReport;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.stream.StreamDemand;
import java.util.ArrayList;
import java.util.List;

/**
 * The mirror's side of the revocation barrier. It reports the minimum revision of the process,
 * which every read checks and which survives a reload. Loop-confined.
 */
final class MinRevisionReporter {
  private final ClientContext context;
  private final ClusterConnections cluster;
  private final long holderId;
  private final List<RpcConnection> connections = new ArrayList<>();

  MinRevisionReporter(ClientContext context, ClusterConnections cluster, long holderId) {
    this.context = context;
    this.cluster = cluster;
    this.holderId = holderId;
    // A former source reaches the mirror through these connections once the stream's has closed.
    cluster.addChangeHandler(
        () ->
            cluster.rankNodes(holderId).forEach(link -> registerConnection(link.getConnection())));
  }

  /** Identifies this mirror on {@code connection}, once. Call it before sending a probe there. */
  void registerConnection(RpcConnection connection) {
    if (!connections.contains(connection)) {
      connections.removeIf(registered -> !registered.isOpen());
      connections.add(connection);
      connection.push(new MinRevisionReport(holderId, 0));
    }
  }

  /**
   * Raises the minimum revision only after a serving copy has {@code revision}, so that no read
   * waits for it.
   */
  void answerRequest(RpcConnection connection, long revision, ReplicaWaiters waiters) {
    if (cluster.isCurrent(connection) && cluster.tryRecordRevision(connection, revision)) {
      Futures.addCallback(
          waiters.waitForRevision(new StreamDemand(revision, 0), /* isPending= */ false),
          (_, _) -> context.getLoop().execute(() -> reportMinRevision(connection, revision)));
    }
  }

  /** Tells all nodes that this mirror has stopped serving for good. */
  void releasePermits() {
    connections.forEach(
        connection -> connection.push(new MinRevisionReport(holderId, Long.MAX_VALUE)));
  }

  private void reportMinRevision(RpcConnection connection, long revision) {
    if (cluster.isCurrent(connection)) {
      cluster.raiseMinReadRevision(revision);
      connection.push(new MinRevisionReport(holderId, cluster.getMinReadRevision()));
    }
  }
}
