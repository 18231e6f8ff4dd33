package io.revmirror.cli.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.cli.certs.CertificateAuthority;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberAliasRevocationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void aliasOfAStoppedMemberIsNotRevokedAfterTheOthersRestart() throws Exception {
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("certs"));
    TlsConfig aliasedTls = issueCertificate(authority, "node-3", Role.NODE);
    CommonNameRevocationTest.replaceSubject(
        aliasedTls,
        "CN=node-3,CN=East",
        TlsConfig.ofDirectory(directory.resolve("certs/authority")));
    Map<Integer, NodeConfig> configsById = new HashMap<>();
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(
                directory.resolve("store"),
                3,
                issueCertificate(authority, "node", Role.NODE),
                config -> configsById.computeIfAbsent(config.nodeId(), _ -> config));
        AdminClient admin =
            AdminClient.create(
                cluster.getEndpoints(), issueCertificate(authority, "admin", Role.ADMIN))) {
      cluster.stopNode(3);
      try (Environment environment = SystemEnvironment.create(aliasedTls);
          StoreNode _ = StoreNode.start(configsById.get(3), environment)) {
        admin.waitUntilReady(TIMEOUT).join();
        admin.revokeIdentity("app", TIMEOUT).join(); // Follows the entry with the names.
      }
      List.of(1, 2).forEach(cluster::stopNode);
      cluster.startNode(1);
      cluster.startNode(2);
      admin.waitForLeader(TIMEOUT).join();

      for (String name : List.of("node-3", "East")) {
        assertThatThrownBy(admin.revokeIdentity(name, TIMEOUT)::join)
            .hasMessageContaining("belongs to a member");
      }
    }
  }

  private static TlsConfig issueCertificate(CertificateAuthority authority, String name, Role role)
      throws Exception {
    return authority.issueCertificate(
        new Identity(name, role, List.of()), List.of("127.0.0.1"), Duration.ofDays(1));
  }
}
