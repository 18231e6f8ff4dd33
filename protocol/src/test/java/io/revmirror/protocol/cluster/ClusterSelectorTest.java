package io.revmirror.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Endpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A layout has one letter for each host: its cluster, in lower case if the host is down. */
class ClusterSelectorTest {
  private static final int BASE_PORT = 100;
  private static final int LOCAL_BASE_PORT = 7400;

  @ParameterizedTest
  @CsvSource({
    "AAA, 1, A",
    "aAAAA, 2, A",
    "-A, 2,",
    "aBAA, 2,",
    "aBBBAA, 2,",
    "--AA, 4,",
    "aaBBBa, 4,",
    "aaAAA, 4, A",
    "BAAABB, 2,",
    "aaAAA, 3, A",
    "BaAAA, 3, A",
    "BAAAA, 5, A",
    "BBAAAB, 5, A",
    "aaaaB, 5,",
    "aaaaBBB, 5,",
    "aaaBBB, 5,",
    "AaaBBB, 5,",
    "-----AAAAA, 10,",
    "----aaAAAA, 10, A",
    "BBBB-aaaaa, 10,"
  })
  void selectsTheClusterOfMostEndpoints(String layout, int endpointCount, Character expected) {
    assertThat(
            createSelector(BASE_PORT, endpointCount)
                .selectCluster(createAnswers(BASE_PORT, layout)))
        .isEqualTo(Optional.ofNullable(expected).map(ClusterSelectorTest::toClusterId));
  }

  @Test
  void oneForeignNodeCannotClaimUnreachableEndpoints() {
    assertThat(createSelector(BASE_PORT, 5).selectCluster(createAnswers(BASE_PORT, "bb--B")))
        .isEmpty();
  }

  @Test
  void localDefaultFindsASingleNodeButNoMemberOfARemoteCluster() {
    ClusterSelector selector = createSelector(LOCAL_BASE_PORT, 5);
    assertThat(selector.selectCluster(createAnswers(LOCAL_BASE_PORT, "A")))
        .contains(toClusterId('A'));
    assertThat(selector.selectCluster(createAnswers(LOCAL_BASE_PORT, "aaaaBBB"))).isEmpty();
  }

  @Test
  void expectedIdOverridesTheMajority() {
    ClusterSelector selector =
        new ClusterSelector(createSelector(BASE_PORT, 3).endpoints(), toClusterId('A'));
    assertThat(selector.selectCluster(createAnswers(BASE_PORT, "BBA"))).contains(toClusterId('A'));
  }

  @Test
  void collectionEndsAtAMajorityWithoutWaitingForSilentEndpoints() {
    Map<Endpoint, Welcome> answers = createAnswers(BASE_PORT, "BaAAA");
    assertThat(
            createSelector(BASE_PORT, 5)
                .collectAnswers(
                    endpoint ->
                        answers.containsKey(endpoint)
                            ? CompletableFuture.completedFuture(answers.get(endpoint))
                            : new CompletableFuture<>()))
        .isCompletedWithValue(answers);
  }

  private static ClusterSelector createSelector(int basePort, int endpointCount) {
    return new ClusterSelector(
        IntStream.range(basePort, basePort + endpointCount)
            .mapToObj(ClusterSelectorTest::toEndpoint)
            .toList(),
        null);
  }

  private static Map<Endpoint, Welcome> createAnswers(int basePort, String layout) {
    Map<Endpoint, Welcome> answers = new HashMap<>();
    for (char cluster : List.of('A', 'B')) {
      List<Member> members =
          IntStream.range(0, layout.length())
              .filter(index -> Character.toUpperCase(layout.charAt(index)) == cluster)
              .mapToObj(index -> new Member(index + 1, toEndpoint(basePort + index), true))
              .toList();
      for (Member member : members) {
        if (layout.charAt(member.id() - 1) == cluster) {
          answers.put(
              member.endpoint(),
              new Welcome(toClusterId(cluster), member.id(), new Topology(1, 0, members)));
        }
      }
    }
    return answers;
  }

  private static Endpoint toEndpoint(int port) {
    return Endpoint.parse("127.0.0.1:" + port);
  }

  private static UUID toClusterId(char cluster) {
    return new UUID(0, cluster);
  }
}
