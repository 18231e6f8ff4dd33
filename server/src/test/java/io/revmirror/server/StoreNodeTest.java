package io.revmirror.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.UnavailableException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.read.GetReply;
import io.revmirror.protocol.read.GetRequest;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.BindException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StoreNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Endpoint ANY_PORT = new Endpoint("127.0.0.1", 0);
  private static final NodeConfig CONFIG = createConfig(1);

  private final SimulatedDisk disk = new SimulatedDisk(1);
  @AutoClose private final Environment environment = createEnvironment(disk);

  @Test
  void failedSyncStopsTheNodeWithoutAcknowledgingTheCommit() throws IOException {
    StoreNode.format(CONFIG, disk, UUID.randomUUID());
    try (StoreNode node = startLeader();
        RawClient client = new RawClient(node.getEndpoint())) {
      client.putRow("saved", new byte[] {1});
      // A background file may consume the failure, which is not fatal, so it is armed repeatedly.
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                disk.failNextSync();
                return !(client
                        .sendAsync(
                            client.createCommit(
                                new Write.Put(Keys.fromString("other"), new byte[1])))
                        .exceptionally(_ -> null)
                        .join()
                    instanceof Committed);
              });
      assertThat(node.getTermination())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withRootCauseInstanceOf(IOException.class);
      assertThat(node.isReady()).isFalse();
    }

    disk.losePower();
    try (StoreNode node = startLeader();
        RawClient client = new RawClient(node.getEndpoint())) {
      assertThat(
              ((GetReply) client.sendRequest(new GetRequest(1, Keys.fromString("saved"))))
                  .row()
                  .value())
          .containsExactly(1);
    }
  }

  @Test
  void onlyThePutOfAnOlderClientKeepsTheMarkersOfImpliedMembers() throws IOException {
    byte[] marked = Keys.fromString("{\"members\":[{\"active\"   :true}]}");
    byte[] unmarked = Keys.fromString("{\"members\":[{\"active\":true}]}");
    Hello olderHello = Hello.forClient(null, "older").withWireVersion(WireVersion.V0_6_0);
    StoreNode.format(CONFIG, disk, UUID.randomUUID());
    try (StoreNode node = startLeader();
        RawClient client = new RawClient(node.getEndpoint());
        RawClient olderClient = new RawClient(node.getEndpoint(), null, olderHello)) {
      client.putRow("group", marked);
      long revision = olderClient.putRow("group", unmarked);
      assertThat(readValue(client, revision, "group")).isEqualTo(marked);
      assertThat(readValue(client, client.putRow("group", unmarked), "group")).isEqualTo(unmarked);
    }
  }

  private static byte[] readValue(RawClient client, long revision, String key) {
    return ((GetReply) client.sendRequest(new GetRequest(revision, Keys.fromString(key))))
        .row()
        .value();
  }

  @Test
  void emptyDirectoryDoesNotFormACluster() throws IOException {
    try (StoreNode node = StoreNode.start(CONFIG, environment);
        AdminClient admin = AdminClient.create(List.of(node.getEndpoint()), null)) {
      assertThatThrownBy(admin.waitForLeader(Duration.ofSeconds(1))::join)
          .hasMessageContaining("revmirror format");
      assertThat(admin.getStatus().join().nodes())
          .extracting(NodeReport::role)
          .containsExactly(NodeRole.STARTING);
    }
    assertThat(StoreNode.isFormatted(CONFIG, disk)).isFalse();
  }

  @Test
  void initFormsAClusterUnlessItExpectsAnId() throws IOException {
    try (StoreNode node = StoreNode.start(CONFIG, environment);
        AdminClient pinned = AdminClient.create(List.of(node.getEndpoint()), null, new UUID(1, 1));
        AdminClient admin = AdminClient.create(List.of(node.getEndpoint()), null)) {
      assertThatThrownBy(pinned.initCluster(Duration.ofSeconds(1), _ -> {})::join)
          .hasCauseInstanceOf(UnavailableException.class);
      assertThat(StoreNode.isFormatted(CONFIG, disk)).isFalse();

      assertThat(admin.initCluster(Duration.ofMinutes(1), _ -> {}).join())
          .isEqualTo(node.getStatus().join().clusterId());
    }
  }

  @Test
  void configuredClusterIdClaimsAnEmptyDirectoryAndRefusesAForeignOne() throws IOException {
    UUID clusterId = UUID.randomUUID();
    try (StoreNode node = StoreNode.start(CONFIG.withClusterId(clusterId), environment)) {
      assertThat(node.getStatus().join().clusterId()).isEqualTo(clusterId);
      assertThat(node.getStatus().join().role()).isEqualTo(NodeRole.RECOVERING);
    }

    assertThatThrownBy(() -> StoreNode.start(CONFIG.withClusterId(UUID.randomUUID()), environment))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("belongs to node 1 of cluster " + clusterId);
  }

  @Test
  void refusesAPortOrDirectoryOfAnotherNode() throws IOException {
    StoreNode.format(CONFIG, disk, UUID.randomUUID());
    try (StoreNode node = startLeader()) {
      assertThatThrownBy(
              () -> StoreNode.start(CONFIG.withListenEndpoint(node.getEndpoint()), environment))
          .isInstanceOf(BindException.class);
      assertThatThrownBy(() -> StoreNode.start(CONFIG, environment))
          .isInstanceOf(IOException.class);
    }
    assertThatThrownBy(() -> StoreNode.start(createConfig(2), environment))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("node 1");
  }

  @Test
  void closeDuringStartReleasesTheDirectory() throws IOException {
    StoreNode.format(CONFIG, disk, UUID.randomUUID());
    for (int round = 0; round < 20; round++) {
      StoreNode node = StoreNode.start(CONFIG, environment);
      node.close();
      assertThat(node.getTermination()).isCompleted();
    }
  }

  @Test
  void expiryOfTheViewOfAStatusDoesNotStopTheNode() throws IOException {
    Queue<Engine> enginesToReclaim = new ConcurrentLinkedQueue<>();
    // A status reads the certificate while its view is open.
    InvocationHandler handler =
        (_, method, arguments) -> {
          Engine engine =
              method.getName().equals("getCertificateStatus") ? enginesToReclaim.poll() : null;
          if (engine != null) {
            engine.setMaxRetainedBytes(0);
            engine.reclaimMemory();
          }
          return method.invoke(environment, arguments);
        };
    Object proxy =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Environment.class}, handler);
    StoreNode.format(CONFIG, disk, UUID.randomUUID());
    try (StoreNode node = StoreNode.start(CONFIG, (Environment) proxy)) {
      await().atMost(TIMEOUT).until(node::isLeader);
      try (RawClient client = new RawClient(node.getEndpoint())) {
        IndexSpec spec = IndexSpec.of("by_owner", "devices/", IndexField.ofJson("/owner"));
        client.sendRequest(client.createCommit(new Write.CreateIndex(spec)));
        client.putRow("key", new byte[] {1});
        client.putRow("key", new byte[] {2});
      }
      node.getStatus().join(); // Waits until the engine has published the rows.
      try (EngineView view = node.getService().join().openLocalView()) {
        enginesToReclaim.add(FieldSupport.extraction().fieldValue("engine", Engine.class, view));

        assertThat(node.getStatus()).succeedsWithin(TIMEOUT);
        assertThatThrownBy(() -> view.getRow(Keys.fromString("key")))
            .isInstanceOf(ViewExpiredException.class);
      }
    }
  }

  private StoreNode startLeader() throws IOException {
    StoreNode node = StoreNode.start(CONFIG, environment);
    await().atMost(TIMEOUT).until(node::isLeader);
    return node;
  }

  private static NodeConfig createConfig(int nodeId) {
    NodeConfig config =
        NodeConfig.createDefault(nodeId, Map.of(nodeId, ANY_PORT), Path.of("/data"));
    return config
        .withClientLoopCount(1)
        .withCommit(config.commit().withConflictWindowBytes(1 << 20));
  }

  /** Returns the real environment with {@code disk} instead of the file system. */
  private static Environment createEnvironment(Disk disk) {
    Environment system = SystemEnvironment.create(null);
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) ->
                method.getName().equals("getDisk") ? disk : method.invoke(system, arguments));
  }
}
