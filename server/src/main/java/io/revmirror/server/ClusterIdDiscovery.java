package io.revmirror.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.consensus.CoreLoop;
import io.revmirror.server.service.ConnectionAcceptor;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns the cluster id for a node whose data directory is empty. It asks the configured peers in
 * rounds, until a {@link ClusterIdBallot} has a majority.
 */
final class ClusterIdDiscovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterIdDiscovery.class);
  private static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);

  private final NodeConfig config;
  private final Environment environment;
  private final CoreLoop coreLoop;
  private final Consumer<UUID> onDiscovered;
  private String loggedBallot = "";
  private boolean isStopped;

  ClusterIdDiscovery(
      NodeConfig config, Environment environment, CoreLoop coreLoop, Consumer<UUID> onDiscovered) {
    this.config = config;
    this.environment = environment;
    this.coreLoop = coreLoop;
    this.onDiscovered = onDiscovered;
  }

  void stop() {
    isStopped = true;
  }

  void queryPeers() {
    ClusterIdBallot ballot = new ClusterIdBallot(config.nodeId(), config.members());
    CompletableFuture<?>[] queries =
        config.members().entrySet().stream()
            .filter(peer -> peer.getKey() != config.nodeId())
            .map(peer -> queryPeer(peer.getKey(), peer.getValue(), ballot))
            .toArray(CompletableFuture<?>[]::new);
    DiskTasks.handleResult(
        CompletableFuture.allOf(queries),
        coreLoop,
        _ -> finishRound(ballot),
        _ -> finishRound(ballot));
  }

  private CompletableFuture<?> queryPeer(int peerId, Endpoint endpoint, ClusterIdBallot ballot) {
    Hello hello =
        new Hello(
            Hello.PROTOCOL_VERSION,
            Hello.Kind.CLIENT,
            null,
            config.nodeId(),
            "node-" + config.nodeId());
    return RpcConnection.connect(
            environment.getNetwork(),
            coreLoop.getUnguardedLoop(),
            endpoint,
            hello,
            HANDSHAKE_TIMEOUT_NANOS,
            RpcListener.NONE)
        .whenComplete(
            (connection, error) -> {
              if (error == null) {
                ballot.addWelcome(peerId, connection.getWelcome());
                connection.close();
              } else if (RpcException.from(error).getCode() == ConnectionAcceptor.EMPTY_NODE_CODE) {
                ballot.addEmptyPeer(peerId);
              }
            });
  }

  private void finishRound(ClusterIdBallot ballot) {
    if (isStopped) {
      return;
    }
    UUID clusterId = ballot.findClusterId();
    if (clusterId != null) {
      onDiscovered.accept(clusterId);
      return;
    }
    if (!loggedBallot.equals(ballot.toString())) {
      loggedBallot = ballot.toString();
      LOGGER.info("Node {} finds no majority for a cluster id: {}", config.nodeId(), ballot);
    }
    coreLoop.schedule(RETRY_DELAY_NANOS, this::queryPeers);
  }
}
