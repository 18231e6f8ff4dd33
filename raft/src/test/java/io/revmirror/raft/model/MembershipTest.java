package io.revmirror.raft.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  private final Membership membership =
      new Membership(
          List.of(new Member(1, "störe:7400", true), new Member(4, "", false)),
          3,
          List.of(2),
          Map.of(1, -7L, 3, 8L),
          Membership.FORMAT_VERSION,
          List.of(),
          Map.of(),
          VouchedLog.NONE);

  @Test
  void decodesWhatItEncodes() {
    assertThat(Membership.decode(membership.encode())).isEqualTo(membership);
    Membership extended =
        membership
            .withIdentityNames(Map.of(1, "nöde-1"))
            .withVouchedLog(new VouchedLog(1L << 50, 7, 3, false));
    assertThat(Membership.decode(extended.encode())).isEqualTo(extended);
    Membership revoking = membership.withRevokedNames(List.of("writer", "jöb"));
    assertThat(Membership.decode(revoking.withoutMember(4).encode()).revokedNames())
        .containsExactly("jöb", "writer");
  }

  @Test
  void storesAliasesOnlyInAnUpgradedCluster() {
    String names = Membership.joinIdentityNames("node-1", List.of("East", "Computers"));
    Membership stored =
        Membership.decode(
            membership.withIdentityNames(Map.of(1, membership.selectStoredNames(names))).encode());

    assertThat(List.of("node-1", "East", "Computers")).allMatch(stored::isMemberIdentity);
    assertThat(List.of("node", "Eas", "")).noneMatch(stored::isMemberIdentity);
    assertThat(membership.withUpgraded(false).selectStoredNames(names)).isEqualTo("node-1");
  }

  @Test
  void decodesVersion1WithoutIncarnations() {
    byte[] bytes = HexFormat.of().parseHex("0100000001000000070000000161010000000000000000");
    assertThat(Membership.decode(bytes))
        .isEqualTo(Membership.of(List.of(new Member(7, "a", true))).withUpgraded(false));
  }

  @Test
  void decodesVersion2WithoutRevokedNames() {
    byte[] bytes =
        HexFormat.of().parseHex("020000000100000007000000016101000000000000000000000000");
    assertThat(Membership.decode(bytes))
        .isEqualTo(Membership.of(List.of(new Member(7, "a", true))).withUpgraded(false));
  }

  @Test
  void keepsVersion6UntilTheClusterIsUpgraded() {
    Membership previous =
        membership
            .withRevokedNames(List.of("writer"))
            .withIdentityNames(Map.of(1, "node-1"))
            .withUpgraded(false);
    assertThat(previous.encode()[0]).isEqualTo((byte) 6);
    assertThat(previous.withoutMember(4).encode()[0]).isEqualTo((byte) 6);
    assertThat(Membership.decode(previous.encode())).isEqualTo(previous);
  }

  @ParameterizedTest
  @ValueSource(strings = {"03", "04"})
  void decodesVersions3And4WithoutIdentityNames(String version) {
    byte[] bytes =
        HexFormat.of()
            .parseHex(
                version
                    + "0000000100000007000000016101000000000000000000000000"
                    + "000000010000000177");
    assertThat(Membership.decode(bytes))
        .isEqualTo(
            Membership.of(List.of(new Member(7, "a", true)))
                .withRevokedNames(List.of("w"))
                .withUpgraded(false));
  }

  @Test
  void decodesVersion5WithoutAnnouncedAddresses() {
    Membership expected = Membership.of(List.of(new Member(7, "a", true))).withUpgraded(false);
    String version6 = HexFormat.of().formatHex(expected.encode());
    String member = "0000000100000007000000016101";
    String version5 = version6.replace("06" + member + "00000000", "05" + member);

    assertThat(version5).startsWith("05");
    assertThat(Membership.decode(HexFormat.of().parseHex(version5))).isEqualTo(expected);
  }

  @Test
  void rejectsEveryTruncatedEncoding() {
    byte[] bytes = membership.encode();
    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> Membership.decode(truncated))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
