package io.revmirror.server.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrowthRuleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void soleFounderMustBeReconfiguredBeforeAThirdVoter() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      admin.addMember(startVoter(cluster, 2), TIMEOUT).join();
      Member third = startVoter(cluster, 3);
      assertThatThrownBy(admin.addMember(third, TIMEOUT)::join)
          .hasMessageContaining("node 1 started with [1]");

      cluster.stopNode(1);
      cluster.startNode(1);
      admin.addMember(third, TIMEOUT).join();
    }
  }

  @Test
  void everyOneOfThreeFoundersMustKnowOfAFifthVoter() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3);
        AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      cluster.stopNode(3);
      admin.addMember(startVoter(cluster, 4), TIMEOUT).join();
      Member fifth = startVoter(cluster, 5);
      admin.addMember(new Member(5, fifth.endpoint(), false), TIMEOUT).join();
      cluster.waitUntilReady();
      assertThatThrownBy(admin.addMember(fifth, Duration.ofSeconds(1))::join)
          .hasMessageContaining("started with [1, 2, 3]");

      cluster.startNode(3);
      admin.addMember(fifth, TIMEOUT).join();
    }
  }

  private static Member startVoter(EmbeddedCluster cluster, int nodeId) throws IOException {
    return new Member(nodeId, cluster.startNode(nodeId).getEndpoint(), true);
  }
}
