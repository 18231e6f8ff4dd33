package io.revmirror.cli.server;

import static io.revmirror.server.quota.Quotas.UNLIMITED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.revmirror.cli.CommandRun;
import io.revmirror.cli.EtcdCalls;
import io.revmirror.client.RejectedException;
import io.revmirror.client.StoreClient;
import io.revmirror.engine.model.Keys;
import io.revmirror.etcd.api.MaintenanceGrpc;
import io.revmirror.etcd.api.MemberStatusRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.server.quota.Quotas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes, of which only the last has a quota. */
class QuotaTest {
  private static final long QUOTA_BYTES = 4 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);
  private int commitCount;
  private volatile Quotas quotas = Quotas.UNLIMITED;

  @ParameterizedTest
  @ValueSource(strings = {"memory", "disk"})
  void smallestNodeLimitsGrowthUntilRowsAreDeleted(String resource) throws IOException {
    Quotas limitedQuotas =
        resource.equals("memory")
            ? new Quotas(QUOTA_BYTES, UNLIMITED_BYTES, UNLIMITED_BYTES)
            : new Quotas(UNLIMITED_BYTES, QUOTA_BYTES, UNLIMITED_BYTES);
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(
                directory,
                3,
                null,
                config -> config.nodeId() == 3 ? config.withQuotaSource(_ -> quotas) : config);
        StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {

      client.write(transaction -> transaction.put(Keys.fromString("first"), createValue(100_000)));
      while (commitCount < 3) {
        waitUntilInserted(client);
      }
      quotas = limitedQuotas;
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  runCommand(cluster, "status")
                      .contains("of " + resource + ", and the quota of node 3 is 4 MiB"));

      assertThatThrownBy(() -> client.put(Keys.fromString("new"), new byte[1]))
          .isInstanceOfSatisfying(
              RejectedException.class,
              rejection -> assertThat(rejection.getCode()).isEqualTo(ErrorCode.QUOTA_EXCEEDED));
      assertEtcdPutIsRefused(cluster.getNode(cluster.waitUntilReady()));
      runCommand(cluster, "backup", directory.resolve("backup"));
      runCommand(cluster, "compact");
      runCommand(cluster, "put", "first", "shorter");
      assertThat(runCommand(cluster, "get", "first")).contains("shorter");

      runCommand(cluster, "put", "first", "a bit longer");

      runCommand(cluster, "delete", "--prefix", "rows/", "--yes");
      waitUntilInserted(client);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memoryQuotaOfAStoppedVoterOutlivesRestartsOfTheOthers(boolean isRolling) throws IOException {
    Quotas limitedQuotas = new Quotas(1, UNLIMITED_BYTES, UNLIMITED_BYTES);
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(
            directory,
            3,
            null,
            config -> config.nodeId() == 3 ? config.withQuotaSource(_ -> quotas) : config)) {
      runCommand(cluster, "put", "first", "value");
      quotas = limitedQuotas;
      waitUntilQuotasSaved(cluster, 1);
      waitUntilQuotasSaved(cluster, 2);
      cluster.stopNode(3);

      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        cluster.stopNode(nodeId);
        if (isRolling) {
          // As on a replaced node, only a peer can supply the quota.
          Files.delete(getQuotaFile(cluster, nodeId));
          cluster.startNode(nodeId);
          waitUntilQuotasSaved(cluster, nodeId);
        }
      }
      if (!isRolling) {
        cluster.startNode(1);
        cluster.startNode(2);
      }
      cluster.waitUntilReady();

      try (StoreClient client = StoreClient.builder().endpoints(cluster.getEndpoints()).connect()) {
        assertThatThrownBy(() -> client.put(Keys.fromString("new"), new byte[1]))
            .isInstanceOf(RejectedException.class)
            .hasMessageContaining("of memory, and the quota of node 3");
      }
    }
  }

  private static Path getQuotaFile(EmbeddedCluster cluster, int nodeId) {
    return cluster.getDataDirectory(nodeId).resolve("memory-quotas");
  }

  private static void waitUntilQuotasSaved(EmbeddedCluster cluster, int nodeId) {
    await().atMost(TIMEOUT).until(() -> Files.exists(getQuotaFile(cluster, nodeId)));
  }

  private void waitUntilInserted(StoreClient client) {
    await()
        .atMost(TIMEOUT)
        .ignoreException(RejectedException.class)
        .untilAsserted(
            () ->
                client.write(
                    transaction -> {
                      for (int index = 0; index < 160; index++) {
                        transaction.put(
                            Keys.fromString("rows/" + commitCount + "/" + index),
                            createValue(10_000));
                      }
                    }));
    commitCount++;
  }

  private byte[] createValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  private static String runCommand(EmbeddedCluster cluster, Object... arguments) {
    return CommandRun.start(cluster.getEndpoints(), arguments).waitForOutput();
  }

  private static void assertEtcdPutIsRefused(StoreNode node) throws IOException {
    PutRequest request = PutRequest.newBuilder().setKey(ByteString.copyFromUtf8("new")).build();
    assertThatThrownBy(() -> EtcdCalls.callNode(node, stub -> stub.put(request)))
        .hasMessage("RESOURCE_EXHAUSTED: etcdserver: mvcc: database space exceeded");
    List<String> errors =
        EtcdCalls.callNode(
            node,
            stub ->
                MaintenanceGrpc.newBlockingStub(stub.getChannel())
                    .status(MemberStatusRequest.getDefaultInstance())
                    .getErrorsList());
    assertThat(errors).singleElement().asString().matches("memberID:\\d alarm:NOSPACE ");
  }
}
