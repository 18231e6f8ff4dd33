package io.revmirror.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 is empty. Each case lists the answers of its peers, from node 2 on. */
class ClusterIdBallotTest {
  @ParameterizedTest
  @CsvSource({
    "own own own down, own",
    "own own down down, own",
    "foreign foreign own own, own",
    "foreign own, own",
    "down own, own",
    "own down down down,",
    "foreign down down down,",
    "foreign foreign down down,",
    "foreign down,",
    "down down,",
    // A majority needs no equal endpoints, which proxies or other host names would prevent.
    "foreign foreign foreign down, foreign",
    // Most disks are lost.
    "own empty empty empty, own",
    "foreign empty empty empty,",
    // A restored cluster has the endpoints of its predecessor.
    "own restored restored restored, restored",
    "own restored down empty,",
    "own restored,",
    // A growth from one voter.
    "founder empty empty empty, founder",
    "founder down down down,",
    "founderWithLearner down down down, founderWithLearner",
    "founderWithLearner foreign down down, founderWithLearner",
    "founderWithLearner foreign foreign down,"
  })
  void findsTheClusterOfTheMajority(String answers, String expectedCluster) {
    List<String> clusterNames = List.of(answers.split(" ", -1));
    List<Member> members =
        IntStream.rangeClosed(1, clusterNames.size() + 1)
            .mapToObj(id -> new Member(id, new Endpoint("store" + id, 7400), true))
            .toList();
    Map<Integer, Endpoint> endpoints =
        members.stream().collect(Collectors.toMap(Member::id, Member::endpoint));
    ClusterIdBallot ballot = new ClusterIdBallot(1, endpoints);
    for (int peerId = 2; peerId <= members.size(); peerId++) {
      String name = clusterNames.get(peerId - 2);
      if (name.equals("empty")) {
        ballot.addEmptyPeer(peerId);
      } else if (!name.equals("down")) {
        Topology topology = new Topology(1, 0, selectMembers(name, members));
        ballot.addWelcome(peerId, new Welcome(toClusterId(name), peerId, topology));
      }
    }

    assertThat(ballot.findClusterId())
        .isEqualTo(expectedCluster == null ? null : toClusterId(expectedCluster));
  }

  private static List<Member> selectMembers(String clusterName, List<Member> configured) {
    Member ownMember = configured.getFirst();
    return switch (clusterName) {
      case "foreign" ->
          List.of(ownMember, configured.get(1), new Member(9, new Endpoint("staging", 7400), true));
      case "founder" -> List.of(configured.get(1));
      case "founderWithLearner" ->
          List.of(new Member(1, ownMember.endpoint(), false), configured.get(1));
      default -> configured;
    };
  }

  private static UUID toClusterId(String clusterName) {
    return new UUID(0, clusterName.hashCode());
  }
}
