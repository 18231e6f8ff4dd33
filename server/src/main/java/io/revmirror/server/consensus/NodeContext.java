package io.revmirror.server.consensus;

import io.revmirror.protocol.runtime.Environment;
import java.util.UUID;

/** What every component of a running node shares. */
public record NodeContext(
    NodeSettings config, UUID clusterId, Environment environment, CoreLoop coreLoop) {
  public int getNodeId() {
    return config.nodeId();
  }

  public long getNanoTime() {
    return environment.nanoTime();
  }
}
