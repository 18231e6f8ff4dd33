package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.BY_OWNER;
import static io.revmirror.systemtests.client.ClientFixture.DEVICES;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Table;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Patches, set updates and value guards, which the leader evaluates. */
class LeaderUpdateTest {
  private static final Table<String> GROUPS = Table.ofStrings("groups/");
  private static final String BY_MEMBER = "groups_by_member";
  private static ClientFixture fixture;
  private static Client client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
    client = fixture.connectMirror();
    client.createIndex(IndexSpec.of(BY_MEMBER, "groups/", IndexField.ofJson("/members")));
    client.waitForIndex(BY_MEMBER, Duration.ofMinutes(1));
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void concurrentUpdatesOfOneRowNeedNoRetryAndMaintainItsIndex() {
    client.put(GROUPS, "hot", "{\"isOpen\":true,\"members\":[\"first\"]}");
    List<CompletableFuture<CommitResult<Integer>>> commits =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    client.transactAsync(
                        txn -> {
                          txn.requireValue(GROUPS, "hot", "/isOpen", true);
                          txn.addToSet(GROUPS, "hot", "/members", "user-" + index % 50);
                          txn.removeFromSet(GROUPS, "hot", "/members", "first");
                          txn.patch(GROUPS, "hot", "{\"isChanged\":true}");
                          return index;
                        }))
            .toList();

    assertThat(commits).allMatch(commit -> commit.join().attemptCount() == 1);
    assertThat(getValue("hot").split("user-")).hasSize(51);
    assertThat(findGroups("user-49")).containsExactly("hot");
    assertThat(findGroups("first")).isEmpty();
  }

  @Test
  void bodyReadsItsOwnUpdates() {
    client.put(GROUPS, "own", "{\"members\":[\"ann\"]}");
    client.write(
        txn -> {
          txn.addToSet(GROUPS, "own", "/members", "bob");
          assertThat(txn.findKeys(GROUPS.getIndex(BY_MEMBER), "bob")).containsExactly("own");
          txn.removeFromSet(GROUPS, "own", "/members", "ann");
          assertThat(txn.count(GROUPS.getIndex(BY_MEMBER), "ann")).isZero();
          txn.patch(DEVICES, "patched", "{\"owner\":\"patcher\"}");
          assertThat(txn.findKeys(BY_OWNER, "patcher")).containsExactly("patched");
          txn.removeFromSet(GROUPS, "absent", "/members", "ann");
          assertThat(txn.get(GROUPS, "absent")).isEmpty();
        });

    assertThat(getValue("own")).isEqualTo("{\"members\":[\"bob\"]}");
    assertThat(getValue("absent")).isNull();
  }

  @Test
  void valueGuardSeesTheRowBeforeTheCommit() {
    client.put(GROUPS, "guarded", "{\"limits\":{\"min\":1,\"max\":2.0}}");
    client.write(
        txn -> {
          txn.patch(GROUPS, "guarded", "{\"limits\":null}");
          txn.requireValue(GROUPS, "guarded", "/limits", Map.of("max", 2, "min", 1L));
          txn.requireValue(GROUPS, "guarded", "/missing", null);
        });

    assertFailsWith(
        ErrorCode.GUARD_FAILED,
        () -> client.write(txn -> txn.requireValue(GROUPS, "guarded", "/limits/min", 1)));
    assertFailsWith(
        ErrorCode.GUARD_FAILED,
        () -> client.write(txn -> txn.requireValue(GROUPS, "never", "/missing", null)));
  }

  @Test
  void invalidUpdatesChangeNothing() {
    String value = "{\"name\":\"x\"}";
    client.put(GROUPS, "invalid", value);

    assertFailsWith(
        ErrorCode.INVALID_VALUE, () -> client.write(txn -> txn.patch(GROUPS, "invalid", "{")));
    assertFailsWith(
        ErrorCode.INVALID_VALUE,
        () -> client.write(txn -> txn.removeFromSet(GROUPS, "invalid", "/name", "x")));
    // The index takes only strings.
    assertFailsWith(
        ErrorCode.INVALID_VALUE,
        () -> client.write(txn -> txn.addToSet(GROUPS, "invalid", "/members", 1)));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> client.write(txn -> txn.addToSet(GROUPS, "invalid", "/days", DayOfWeek.MONDAY)))
        .withMessageContaining("java.time.DayOfWeek");
    assertThat(getValue("invalid")).isEqualTo(value);
  }

  private static String getValue(String key) {
    return client.read(view -> view.get(GROUPS, key)).value().orElse(null);
  }

  private static List<String> findGroups(String member) {
    return client.read(view -> view.findKeys(GROUPS.getIndex(BY_MEMBER), member)).value();
  }
}
