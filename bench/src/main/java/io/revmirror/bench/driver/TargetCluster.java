package io.revmirror.bench.driver;

import io.revmirror.bench.system.Processes;
import io.revmirror.protocol.Endpoint;
import java.util.Optional;

/** Store processes on this machine, numbered from 1. */
public interface TargetCluster extends AutoCloseable {
  int NODE_COUNT = 5;

  /** Chooses where one node dials another. */
  @FunctionalInterface
  interface PeerRouter {
    /** Returns the replacement of {@code endpoint}; a {@code fromNodeId} of 0 means any node. */
    Endpoint routeConnection(int fromNodeId, int toNodeId, Endpoint endpoint);
  }

  /** Applies {@code router} to nodes that start afterward. */
  void routePeerConnections(PeerRouter router);

  /** Starts the nodes that are not running, and waits until all of them serve requests. */
  void startNodes() throws Exception;

  /** Includes the replicas, whose ids follow the voters'. */
  default int getNodeCount() {
    return NODE_COUNT;
  }

  /** Returns the voters' comma-separated {@code host:port} pairs in node order. */
  String getEndpoints();

  /** Returns the process of {@code nodeId}, or empty if it is not running. */
  Optional<ProcessHandle> findProcess(int nodeId);

  int findLeaderId() throws Exception;

  /** Ends every node. */
  @Override
  default void close() {
    for (int nodeId = 1; nodeId <= getNodeCount(); nodeId++) {
      findProcess(nodeId).ifPresent(Processes::killProcess);
    }
  }
}
