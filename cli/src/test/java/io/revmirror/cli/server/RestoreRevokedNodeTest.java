package io.revmirror.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.cli.CommandRun;
import io.revmirror.cli.certs.CertificateAuthority;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.RestoredClusterId;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a backup on a node whose name the backup has revoked. */
class RestoreRevokedNodeTest {
  @TempDir Path directory;
  private CertificateAuthority authority;
  private TlsConfig nodeTls;
  private TlsConfig revokedTls;

  @BeforeEach
  void saveBackup() throws Exception {
    authority = CertificateAuthority.create(directory.resolve("certs"));
    nodeTls = issueCertificate("node", Role.NODE);
    revokedTls = issueCertificate("revoked", Role.NODE);
    TlsConfig adminTls = issueCertificate("admin", Role.ADMIN);
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(directory, 1, nodeTls, UnaryOperator.identity());
        AdminClient admin = AdminClient.create(cluster.getEndpoints(), adminTls)) {
      admin.revokeIdentity("revoked", Duration.ofMinutes(1)).join();
      admin.backup(directory.resolve("backup"), Duration.ofMinutes(1)).join();
    }
  }

  @Test
  void restoreRefusesARevokedNodeAndKeepsTheRevocation() {
    assertThat(startRestore("revoked").waitForJson(1).get("message").asText())
        .contains("identity 'revoked' of node 1 is revoked in the backup");
    assertThat(startRestore("node").waitForJson(0).get("revoked_identities").toString())
        .isEqualTo("[\"revoked\"]");
  }

  @Test
  void restoreNeedsNoCertificate() {
    assertThat(startRestore("absent").waitForJson(0).has("cluster_id")).isTrue();
  }

  @Test
  void statusNamesTheRevocationOfAFoundingNode() throws IOException {
    Map<Integer, NodeConfig> configs = new HashMap<>();
    Path clusterDirectory = directory.resolve("cluster");
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(
                clusterDirectory,
                2,
                nodeTls,
                config -> {
                  configs.put(config.nodeId(), config);
                  return config;
                });
        Environment environment = SystemEnvironment.create(revokedTls);
        SnapshotFile backup = SnapshotFile.open(new LocalDisk(), directory.resolve("backup"))) {
      configs.keySet().forEach(cluster::stopNode);
      Files.move(clusterDirectory, directory.resolve("old-cluster"));
      UUID clusterId =
          RestoredClusterId.generateId(
              backup.getManifest(), System.currentTimeMillis(), new SecureRandom());
      for (NodeConfig config : configs.values()) {
        StoreNode.restore(config, new LocalDisk(), clusterId, directory.resolve("backup"));
      }
      StoreNode node = cluster.startNode(1);
      try (StoreNode _ = StoreNode.start(Objects.requireNonNull(configs.get(2)), environment)) {
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .untilAsserted(
                () ->
                    assertThat(node.getStatus().join().detail())
                        .contains("identity 'revoked' is revoked"));
      }
    }
  }

  private TlsConfig issueCertificate(String name, Role role) throws Exception {
    return authority.issueCertificate(
        new Identity(name, role, List.of()),
        role == Role.NODE ? List.of("127.0.0.1") : List.of(),
        Duration.ofDays(1));
  }

  private CommandRun startRestore(String identityName) {
    return CommandRun.startWithJson(
        List.of(new Endpoint("127.0.0.1", 1)),
        "restore --node-id=1 --members=1=127.0.0.1:1",
        directory.resolve("backup"),
        "--data-dir",
        directory.resolve("restored"),
        "--marker-dir",
        directory.resolve("markers"),
        "--tls-dir",
        directory.resolve("certs").resolve(identityName));
  }
}
