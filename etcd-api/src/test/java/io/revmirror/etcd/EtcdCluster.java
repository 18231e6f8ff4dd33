package io.revmirror.etcd;

import static org.awaitility.Awaitility.await;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** An embedded cluster whose nodes serve the etcd API. */
final class EtcdCluster implements AutoCloseable {
  private final EmbeddedCluster store;
  private final Environment environment = SystemEnvironment.create(null);
  private final List<EtcdServer> servers = new ArrayList<>();

  EtcdCluster(Path directory, int nodeCount) throws IOException {
    store = EmbeddedCluster.start(directory, nodeCount);
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      servers.add(startServer(nodeId));
    }
  }

  void stopNode(int nodeId) {
    servers.get(nodeId - 1).close();
    store.stopNode(nodeId);
  }

  /** Starts a stopped node, with a new etcd port, and does not wait until it is ready. */
  void startNode(int nodeId) throws IOException {
    store.startNode(nodeId);
    restartServer(nodeId);
  }

  /** Replaces the etcd server of a running node. */
  void restartServer(int nodeId) throws IOException {
    servers.get(nodeId - 1).close();
    servers.set(nodeId - 1, startServer(nodeId));
  }

  EmbeddedCluster getStore() {
    return store;
  }

  String getAddress(int nodeId) {
    return "127.0.0.1:" + servers.get(nodeId - 1).getPort();
  }

  /** Returns once the core loop of the node waits for the returned future. */
  CompletableFuture<Boolean> blockCoreLoop(int nodeId) {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    AtomicBoolean isBlocked = new AtomicBoolean();
    Thread callerThread = Thread.currentThread();
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .until(
            () -> {
              var _ =
                  store
                      .getNode(nodeId)
                      .getService()
                      .join()
                      .openLinearizableView()
                      .thenAccept(
                          view -> {
                            view.close();
                            if (!Thread.currentThread().equals(callerThread)
                                && !isBlocked.getAndSet(true)) {
                              release.join();
                            }
                          });
              return isBlocked.get();
            });
    return release;
  }

  int getFollowerId() {
    return store.waitUntilReady() % servers.size() + 1;
  }

  @Override
  public void close() {
    servers.forEach(EtcdServer::close);
    store.close();
    environment.close();
  }

  /** The new server replaces any other as the handler of the node's requests as a leader. */
  EtcdServer startServer(int nodeId) throws IOException {
    return EtcdServer.start(
        new Endpoint("127.0.0.1", 0), store.getNode(nodeId).getService().join(), environment);
  }
}
