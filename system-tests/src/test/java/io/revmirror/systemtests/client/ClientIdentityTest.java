package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static io.revmirror.systemtests.client.ClientFixture.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.systemtests.client.ClientFixture.ClientKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients ignore nodes of other clusters, and nodes with a superseded history. */
class ClientIdentityTest {
  private static final Duration REFUSAL_TIMEOUT = Duration.ofMillis(500);

  @TempDir Path directory;

  @Test
  void foreignEndpointIsUsedOnlyOnRequest() throws IOException {
    try (ClientFixture production = new ClientFixture(directory.resolve("production"), 3);
        ClientFixture staging = new ClientFixture(directory.resolve("staging"), 1)) {
      production.connectStoreClient().put(TEXT, "permission", "revoked");
      staging.connectStoreClient().put(TEXT, "permission", "granted");
      List<Endpoint> endpoints = new ArrayList<>(staging.cluster.getEndpoints());
      endpoints.addAll(production.cluster.getEndpoints());
      assertThat(
              readText(
                  production.connectMirror(builder -> builder.endpoints(endpoints)), "permission"))
          .contains("revoked");
      try (AdminClient admin = AdminClient.create(endpoints, null)) {
        assertThat(admin.waitUntilReady(TIMEOUT).join().nodes())
            .extracting(NodeReport::endpoint)
            .isEqualTo(production.cluster.getEndpoints());
        List.of(1, 2, 3).forEach(production.cluster::stopNode);
        assertThat(admin.getStatus().join().getReachableNodes()).isEmpty();
      }
      try (AdminClient admin = AdminClient.create(endpoints, null)) {
        assertThat(admin.getStatus().join().getReachableNodes()).isEmpty();
        assertThatThrownBy(admin.backup(directory.resolve("backup"), Duration.ZERO)::join)
            .hasMessageContaining("no cluster has a majority");
      }
      try (Client client =
          StoreClient.builder().endpoints(endpoints).commitTimeout(REFUSAL_TIMEOUT).connect()) {
        assertFailsWith(ErrorCode.NO_QUORUM, () -> client.put(TEXT, "permission", "lost"));
      }
      UUID stagingId = staging.cluster.getNode(1).getStatus().join().clusterId();
      assertThat(
              readText(
                  staging.connectMirror(
                      builder -> builder.endpoints(endpoints).expectedClusterId(stagingId)),
                  "permission"))
          .contains("granted");
    }
  }

  @Test
  void operationsSkipAForeignNodeWithoutAQuorum() throws IOException {
    try (ClientFixture production = new ClientFixture(directory.resolve("production"), 1);
        ClientFixture staging = new ClientFixture(directory.resolve("staging"), 3)) {
      List<Endpoint> endpoints = new ArrayList<>(production.cluster.getEndpoints());
      endpoints.add(staging.cluster.getEndpoints().getFirst());
      production.cluster.stopNode(1);
      List.of(1, 2, 3).forEach(staging.cluster::stopNode);
      staging.cluster.startNode(1).getService().join();
      RecoveryOptions options = RecoveryOptions.ofAbsentIds(List.of(2, 3));
      UUID stagingId = staging.cluster.getNode(1).getStatus().join().clusterId();

      try (AdminClient admin = AdminClient.create(endpoints, null, stagingId)) {
        admin.previewRecovery(options).join(); // Waits until the started node answers.
      }
      try (AdminClient admin = AdminClient.create(endpoints, null)) {
        assertThat(admin.getStatus().join().getReachableNodes()).hasSize(1);
        assertThatThrownBy(admin.recover(options.withTimeout(Duration.ZERO))::join)
            .hasMessageContaining("no cluster has a majority");
      }
      try (AdminClient admin = AdminClient.create(endpoints, null, stagingId)) {
        assertThat(admin.recover(options).join().plan().previousClusterId()).isEqualTo(stagingId);
      }
    }
  }

  /** The restarted node appears with a lower term, or with a higher term and a lower revision. */
  @ParameterizedTest
  @CsvSource({"MIRROR, true", "MIRROR, false", "STORE_CLIENT, true", "STORE_CLIENT, false"})
  void supersededLeaderGetsNoReadOrWrite(ClientKind kind, boolean hasLowerTerm) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      InterceptedEnvironment environment = fixture.interceptedEnvironment;
      environment.setInterceptor(message -> hasLowerTerm ? raiseTerm(message) : message);
      Client client = fixture.connectInterceptedClient(kind);
      if (client instanceof Mirror mirror) {
        // The mirror holds the commit, but no caller has read it.
        fixture.connectStoreClient().put(TEXT, "permission", "revoked");
        mirror.waitUntilReady(TIMEOUT);
      } else {
        client.put(TEXT, "permission", "revoked");
      }
      fixture.cluster.stopNode(1);
      CompletableFuture<Message> reconnection = new CompletableFuture<>();
      environment.setInterceptor(
          message -> {
            if (hasLowerTerm ? message instanceof Welcome : message instanceof DelayProbe) {
              reconnection.complete(message);
            }
            return !hasLowerTerm && message instanceof DelayProbe ? new DelayProbe(1) : message;
          });
      fixture.cluster.startNode(1);
      fixture.cluster.waitUntilReady();
      assertThat(reconnection).succeedsWithin(TIMEOUT);

      CompletableFuture<?> read = client.readFreshAsync(view -> view.get(TEXT, "permission"));
      assertFailsWith(
          hasLowerTerm ? ErrorCode.NO_QUORUM : ErrorCode.HISTORY_MISMATCH,
          () -> client.put(TEXT, "permission", "lost"));
      assertThat(read.state()).isNotEqualTo(Future.State.SUCCESS);
      assertThat(readText(fixture.connectStoreClient(), "permission")).contains("revoked");
    }
  }

  @Test
  void commitBelowASeenRevisionIsNotReportedAsSaved() throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      Client client = fixture.connectInterceptedClient(ClientKind.STORE_CLIENT);
      long revision = client.put(TEXT, "key", "first").revision();
      fixture.interceptedEnvironment.setInterceptor(
          message -> message instanceof Committed ? new Committed(revision - 1) : message);
      assertFailsWith(ErrorCode.OUTCOME_UNKNOWN, () -> client.put(TEXT, "key", "second"));
    }
  }

  private static Message raiseTerm(Message message) {
    return switch (message) {
      case Topology topology ->
          new Topology(topology.term() + 100, topology.leaderId(), topology.members());
      case Welcome welcome ->
          new Welcome(
              welcome.clusterId(),
              welcome.nodeId(),
              (Topology) raiseTerm(welcome.topology()),
              welcome.history());
      default -> message;
    };
  }
}
