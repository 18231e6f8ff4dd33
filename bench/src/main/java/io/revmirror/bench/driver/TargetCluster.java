package io.revmirror.bench.driver;

import io.revmirror.bench.system.Processes;
import java.util.Optional;

/** Store processes on this machine, numbered from 1. */
public interface TargetCluster extends AutoCloseable {
  int NODE_COUNT = 5;

  /** Starts the nodes that are not running, and waits until all of them serve requests. */
  void startNodes() throws Exception;

  /** Returns comma-separated {@code host:port} pairs in node order. */
  String getEndpoints();

  /** Returns the process of {@code nodeId}, or empty if it is not running. */
  Optional<ProcessHandle> findProcess(int nodeId);

  int findLeaderId() throws Exception;

  /** Ends every node. */
  @Override
  default void close() {
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      findProcess(nodeId).ifPresent(Processes::killProcess);
    }
  }
}
