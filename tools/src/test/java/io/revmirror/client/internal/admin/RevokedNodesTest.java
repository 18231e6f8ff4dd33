package io.revmirror.client.internal.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RevokedNodesTest {
  private final RevokedNodes nodes = new RevokedNodes();

  @Test
  void revokedNodeCannotClearItsNameByAHigherIndex() {
    nodes.update(List.of(createReport("first", 10, "stolen"), createReport("stolen", 99)));
    assertThat(isRevoked("stolen")).isTrue();
    assertThat(isRevoked("first")).isFalse();

    nodes.update(List.of(createReport("stolen", 99)));
    assertThat(isRevoked("stolen")).isTrue();
  }

  @Test
  void laggingNodeHidesNoRevocation() {
    nodes.update(List.of(createReport("first", 10, "stolen"), createReport("second", 5)));
    nodes.update(List.of(createReport("second", 5), createReport("stolen", 99)));

    assertThat(isRevoked("stolen")).isTrue();
  }

  @Test
  void reinstatementOverridesALaggingNode() {
    nodes.update(List.of(createReport("first", 10, "third")));
    nodes.update(List.of(createReport("first", 10, "third"), createReport("second", 11)));

    assertThat(isRevoked("third")).isFalse();
  }

  @Test
  void nodesThatListEachOtherAreRefusedOnlyWhileBothAnswer() {
    nodes.update(List.of(createReport("first", 10, "stolen"), createReport("stolen", 99, "first")));
    assertThat(List.of("first", "stolen")).allMatch(this::isRevoked);

    nodes.update(List.of(createReport("first", 10, "stolen")));
    assertThat(isRevoked("first")).isFalse();
  }

  @Test
  void revocationAfterALossyRecoveryCountsAtALowerIndex() {
    nodes.update(List.of(createReport("first", 100)));
    nodes.update(List.of(createReport("second", 2, new LogStatus(4, 20, 1_000_000), "stolen")));
    assertThat(isRevoked("stolen")).isTrue();

    nodes.update(List.of(createReport("first", 100)));
    assertThat(isRevoked("stolen")).isTrue();
  }

  @Test
  void longerLogOfADeposedLeaderHidesNoRevocation() {
    nodes.update(List.of(createReport("first", 100)));
    nodes.update(List.of(createReport("second", 1, new LogStatus(6, 90, 88), "stolen")));

    assertThat(isRevoked("stolen")).isTrue();
  }

  private boolean isRevoked(String name) {
    return nodes.isRevoked(new Identity(name, Role.NODE, List.of()));
  }

  private static RevokedNodes.Report createReport(String name, long logIndex, String... names) {
    return createReport(name, 1, new LogStatus(5, logIndex, logIndex), names);
  }

  private static RevokedNodes.Report createReport(
      String name, int clusterNumber, LogStatus log, String... names) {
    return new RevokedNodes.Report(
        new Identity(name, Role.NODE, List.of()), new UUID(0, clusterNumber), log, List.of(names));
  }
}
