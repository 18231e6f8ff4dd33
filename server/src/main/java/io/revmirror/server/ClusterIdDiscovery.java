package io.revmirror.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.consensus.CoreLoop;
import io.revmirror.server.service.ConnectionAcceptor;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns the cluster id for a node whose data directory is empty. It asks the configured peers in
 * rounds, until at least one answers and all that answer agree. If none answers, as when all have
 * been replaced since, it joins the cluster of a node that dials it.
 */
final class ClusterIdDiscovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterIdDiscovery.class);
  private static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);

  private final NodeConfig config;
  private final Environment environment;
  private final CoreLoop coreLoop;
  private final ConnectionAcceptor acceptor;
  private final Consumer<UUID> onDiscovered;
  private final SortedMap<Integer, UUID> clusterIdsByPeer = new TreeMap<>();
  private boolean hasLoggedDisagreement;

  ClusterIdDiscovery(
      NodeConfig config,
      Environment environment,
      CoreLoop coreLoop,
      ConnectionAcceptor acceptor,
      Consumer<UUID> onDiscovered) {
    this.acceptor = acceptor;
    this.config = config;
    this.environment = environment;
    this.coreLoop = coreLoop;
    this.onDiscovered = onDiscovered;
  }

  void queryPeers() {
    clusterIdsByPeer.clear();
    CompletableFuture<?>[] queries =
        config.members().entrySet().stream()
            .filter(peer -> peer.getKey() != config.nodeId())
            .map(peer -> queryPeer(peer.getKey(), peer.getValue()))
            .toArray(CompletableFuture<?>[]::new);
    DiskTasks.handleResult(
        CompletableFuture.allOf(queries), coreLoop, _ -> finishRound(), _ -> finishRound());
  }

  private CompletableFuture<?> queryPeer(int peerId, Endpoint endpoint) {
    Hello hello = Hello.forClient(null, "node-" + config.nodeId());
    return RpcConnection.connect(
            environment.getNetwork(),
            coreLoop.getUnguardedLoop(),
            endpoint,
            hello,
            HANDSHAKE_TIMEOUT_NANOS,
            RpcListener.NONE)
        .thenAccept(
            connection -> {
              if (connection.getWelcome().nodeId() == peerId) {
                clusterIdsByPeer.put(peerId, connection.getWelcome().clusterId());
              }
              connection.close();
            });
  }

  private void finishRound() {
    List<UUID> clusterIds = clusterIdsByPeer.values().stream().distinct().toList();
    if (clusterIds.size() == 1) {
      onDiscovered.accept(clusterIds.getFirst());
      return;
    }
    UUID callerClusterId = acceptor.findCallerClusterId();
    if (clusterIds.isEmpty() && callerClusterId != null) {
      LOGGER.info(
          "No configured peer answers; joining cluster {}, which dialed this node",
          callerClusterId);
      onDiscovered.accept(callerClusterId);
      return;
    }
    if (clusterIds.size() > 1 && !hasLoggedDisagreement) {
      hasLoggedDisagreement = true;
      LOGGER.warn("The configured peers belong to different clusters: {}", clusterIdsByPeer);
    }
    coreLoop.schedule(RETRY_DELAY_NANOS, this::queryPeers);
  }
}
