package io.revmirror.server.consensus;

import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.NodeConfig;
import java.util.UUID;

/** What every component of a running node shares. */
public record NodeContext(
    NodeConfig config, UUID clusterId, Environment environment, CoreLoop coreLoop) {
  public int getNodeId() {
    return config.nodeId();
  }

  public long getNanoTime() {
    return environment.nanoTime();
  }
}
