package io.revmirror.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The endpoint of node 3 answers an {@link AdminClient} with a revoked certificate. */
class RevokedNodeTest extends RecoveryFixture {
  private static final String REFUSAL = "certificate has the revoked identity 'stolen'";

  RevokedNodeTest() throws IOException {
    super(3);
    waitForResult(admin.revokeIdentity("stolen", TIMEOUT));
    waitForResult(admin.transferLeadership(1, TIMEOUT));
  }

  @Test
  void statusIgnoresTheNode() {
    installRevokedCertificate();

    NodeReport report = waitForResult(createClient().getStatus()).nodes().getLast();

    assertThat(report.revision()).isEmpty();
    assertThat(report.detail()).contains(REFUSAL);
  }

  @Test
  void requestIsNotSentIfTheCertificateChangesAfterTheStatus() {
    process.setSendInterceptor(
        message -> {
          // Only the connections of other requests than a status name a cluster.
          if (message instanceof Hello hello && hello.clusterId() != null) {
            installRevokedCertificate();
          }
          return message;
        });

    assertThatThrownBy(() -> waitForResult(createClient().verify(TIMEOUT)))
        .hasMessageContaining(REFUSAL);
  }

  @Test
  void recoveryNeverUsesTheNode() throws IOException {
    installRevokedCertificate();
    rebootOnly(List.of(1, 3));

    assertThatThrownBy(() -> waitForResult(startRecovery(createClient(), List.of(2))))
        .hasMessageContaining(REFUSAL);
  }

  private void installRevokedCertificate() {
    fleet.getNodeMachine(3).setIdentity(new Identity("stolen", Role.NODE, List.of()));
  }

  private AdminClient createClient() {
    return new DefaultAdminClient(fleet.getEndpoints(), process);
  }
}
