package io.revmirror.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.cli.certs.CertificateAuthority;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaDeclarationTest {
  private static final String CURRENT = "{\"required\":[\"user\"]}";
  private static final String STRICTER = "{\"required\":[\"user\",\"role\"]}";

  @TempDir Path directory;
  private CertificateAuthority authority;

  @Test
  void everyRoleDeclaresTheSchemaInForceAfterAFailedChange() throws Exception {
    authority = CertificateAuthority.create(directory.resolve("certs"));
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(
                directory, 1, issueCertificate(Role.NODE), UnaryOperator.identity());
        StoreClient admin = connectClient(cluster, Role.ADMIN);
        StoreClient writer = connectClient(cluster, Role.WRITER, "grants/");
        StoreClient reader = connectClient(cluster, Role.READER)) {
      admin.setSchema("grants/", CURRENT);
      admin.put(Table.ofStrings("grants/"), "ann", "{\"user\":\"ann\"}");
      assertThatThrownBy(() -> admin.setSchema("grants/", STRICTER))
          .hasMessageContaining("1 existing row");

      for (StoreClient application : List.of(writer, reader)) {
        application.setSchema("grants/", CURRENT);
        assertThatThrownBy(() -> application.setSchema("grants/", STRICTER))
            .hasMessageContaining("needs role");
      }
      assertThat(admin.listSchemas().value().getFirst().check()).isPresent();

      admin.setSchema("grants/", CURRENT);
      assertThat(admin.listSchemas().value().getFirst().check()).isEmpty();
    }
  }

  private StoreClient connectClient(EmbeddedCluster cluster, Role role, String... keyPrefixes)
      throws Exception {
    TlsConfig tls = issueCertificate(role, keyPrefixes);
    return StoreClient.builder().endpoints(cluster.getEndpoints()).tls(tls).connect();
  }

  private TlsConfig issueCertificate(Role role, String... keyPrefixes) throws Exception {
    return authority.issueCertificate(
        new Identity(role.name().toLowerCase(Locale.ROOT), role, List.of(keyPrefixes)),
        role == Role.NODE ? List.of("127.0.0.1") : List.of(),
        Duration.ofDays(1));
  }
}
