package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.Table;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Indexes and set updates on the members that {@code @JsonInclude} omits. */
class OmittedMemberTest {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Member(String user, boolean admin) {}

  record Group(List<Member> members) {}

  private static final Group GROUP = new Group(List.of(new Member("bob", false)));
  private static final Map<String, Object> BOB = Map.of("user", "bob");

  /** The two forms in which 0.6.0 stored {@link #GROUP}, with a member that the class lacks. */
  private static final Map<String, String> OLD_ROWS =
      Map.of(
          "omitted", "{\"x\":1,\"members\":[{\"user\":\"bob\"}]}",
          "stored", "{\"x\":1,\"members\":[{\"user\":\"bob\",\"admin\":false}]}");

  private static ClientFixture fixture;
  private static Client client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
    client = fixture.connectStoreClient();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void laterIndexAndUntypedRemovalFindTheRowsOfEveryWriter() {
    Table<Group> groups = Table.ofJson("later/", Group.class);
    client.put(groups, "direct", GROUP);
    client.write(txn -> txn.addToSet(groups, "added", "/members", BOB));
    Client mirror = fixture.connectMirror();
    mirror.put(groups, "mirror", GROUP);
    try (BulkWriter writer = mirror.openBulkWriter()) {
      writer.put(groups, "bulk", GROUP);
    }
    createIndex("later");
    client.put(groups, "indexed", GROUP);

    List<String> keys = findKeys("later");
    assertThat(keys).containsExactly("added", "bulk", "direct", "indexed", "mirror");
    Table<String> texts = Table.ofStrings("later/");
    client.write(txn -> keys.forEach(key -> txn.removeFromSet(texts, key, "/members", BOB)));
    assertThat(findKeys("later")).isEmpty();
  }

  @Test
  void typedSetUpdatesAndGuardsMatchTheElementsOfEarlierReleases() {
    Table<Group> groups = Table.ofJson("sets/", Group.class);
    Table<String> texts = Table.ofStrings("sets/");
    OLD_ROWS.forEach(
        (key, row) -> {
          for (Map<String, Object> element :
              List.of(BOB, Map.<String, Object>of("user", "bob", "admin", false))) {
            client.put(texts, key, row);
            client.write(txn -> txn.addToSet(groups, key, "/members", element));
            assertThat(client.read(view -> view.get(texts, key)).value()).contains(row);
            client.write(
                txn -> {
                  txn.requireValue(groups, key, "/members/0", element);
                  txn.removeFromSet(groups, key, "/members", element);
                });
            assertThat(client.read(view -> view.get(groups, key)).value())
                .contains(new Group(List.of()));
          }
        });
  }

  @Test
  void documentedRepairCompletesTheRowsOfEarlierReleases() {
    Table<Group> groups = Table.ofJson("repaired/", Group.class);
    Table<String> texts = Table.ofStrings("repaired/");
    OLD_ROWS.forEach((key, row) -> client.put(texts, key, row));
    createIndex("repaired");
    assertThat(findKeys("repaired")).containsExactly("stored");
    assertFailsWith(
        ErrorCode.INVALID_VALUE, () -> client.read(view -> view.get(groups, "omitted")));
    assertFailsWith(
        ErrorCode.INVALID_VALUE,
        () -> client.write(txn -> txn.removeFromSet(texts, "stored", "/members", BOB)));

    ObjectMapper mapper =
        new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    Table<JsonNode> trees = Table.ofJson("repaired/", JsonNode.class);
    for (String key : client.read(view -> view.findKeys(trees.selectAll())).value()) {
      client.write(
          txn ->
              txn.get(trees, key)
                  .ifPresent(tree -> txn.put(groups, key, mapper.convertValue(tree, Group.class))));
    }

    assertThat(findKeys("repaired")).containsExactly("omitted", "stored");
    for (String key : OLD_ROWS.keySet()) {
      client.write(txn -> txn.removeFromSet(texts, key, "/members", BOB));
      assertThat(client.read(view -> view.get(texts, key)).value())
          .contains("{\"x\":1,\"members\":[]}");
    }
  }

  private static void createIndex(String name) {
    fixture.createIndex(
        IndexSpec.of(name, name + "/", IndexField.ofJson("/members/admin", FieldType.BOOLEAN)));
  }

  private static List<String> findKeys(String name) {
    return client
        .readFresh(view -> view.findKeys(Table.ofStrings(name + "/").getIndex(name), false))
        .value();
  }
}
