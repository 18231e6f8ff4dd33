package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.ChangeListener;
import io.revmirror.client.Client;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.Mirror;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Enums, UUIDs and instants in the queries and guards of both clients. */
class TypedQueryTest {
  enum Role {
    @JsonProperty("read-only")
    READER,
    ADMIN
  }

  record Grant(UUID user, Role role, Instant expiresAt) {}

  private static final Table<Grant> GRANTS = Table.ofJson("grants/", Grant.class);
  private static final UUID USER = new UUID(1, 2);
  private static final Instant NOON = Instant.parse("2030-05-06T12:00:00Z");

  @Test
  void rowThatAQueryWouldMissDoesNotDecode(@TempDir Path directory) throws IOException {
    record Device(@JsonAlias("tenant") String owner) {}
    Table<Device> devices = Table.ofJson("trucks/", Device.class);
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      Client writer = fixture.connectStoreClient();
      Mirror mirror = fixture.connectMirror();
      writer.put(ClientFixture.TEXT, "trucks/1", "{\"tenant\":\"acme\"}");
      assertThat(writer.read(view -> view.get(devices, "1")).value()).contains(new Device("acme"));
      fixture.createIndex(IndexSpec.of("trucks", "trucks/", IndexField.ofJson("/owner")));
      BlockingQueue<CommitEvent> events = new LinkedBlockingQueue<>();
      mirror.readFresh(View::getRevision);
      mirror.addListener(
          new ChangeListener() {
            @Override
            public void onCommit(CommitEvent event) {
              events.add(event);
            }

            @Override
            public void onReload(long revision) {}
          });
      writer.put(ClientFixture.TEXT, "trucks/1", "{\"tenant\":\"globex\"}");
      writer.put(new byte[] {'b', (byte) 0xE9}, new byte[0]);

      assertThatThrownBy(() -> events.take().getChanges(devices))
          .hasMessageContainingAll("trucks/1", "/owner");
      for (Client client : List.of(writer, mirror)) {
        assertThatThrownBy(() -> client.readFresh(view -> view.get(devices, "1")))
            .hasMessageContainingAll("trucks/1", "/owner", "tenant");
        assertThatThrownBy(() -> client.read(view -> view.find(devices.selectAll())))
            .hasMessageContaining("trucks/1");
        assertFailsWith(
            ErrorCode.INVALID_KEY,
            () -> client.read(view -> view.findKeys(Table.RAW.selectPrefix("b"))));
      }
    }
  }

  @Test
  void putRefusesARowThatWouldNotDecode(@TempDir Path directory) throws IOException {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Account(@JsonSetter(nulls = Nulls.AS_EMPTY) Boolean locked, int level) {}
    Table<Account> accounts = Table.ofJson("accounts/", Account.class);
    Account unlocked = new Account(null, 1);
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      fixture.createIndex(
          IndexSpec.of("locked", "accounts/", IndexField.ofJson("/locked", FieldType.BOOLEAN)));
      for (Client client : List.of(fixture.connectStoreClient(), fixture.connectMirror())) {
        assertThatThrownBy(() -> client.put(accounts, "a", unlocked))
            .hasMessageContainingAll("accounts/a", "/locked");
        assertFailsWith(
            ErrorCode.INVALID_VALUE,
            () -> client.write(txn -> txn.replace(accounts, "a", unlocked)));
        try (BulkWriter writer = client.openBulkWriter()) {
          assertFailsWith(ErrorCode.INVALID_VALUE, () -> writer.put(accounts, "a", unlocked));
          writer.put(accounts, "b", new Account(true, 0));
        }
        client.put(accounts, "c", new Account(true, 0));

        assertThat(client.read(view -> view.find(accounts.selectAll())).value())
            .map(Row::key)
            .containsExactly("b", "c");
      }
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Session {
    static final AtomicBoolean IS_EXPIRED = new AtomicBoolean();

    public String user = "ann";
    boolean isRevoked;

    public String getState() {
      return IS_EXPIRED.get() ? "expired" : null;
    }
  }

  @Test
  void putThatWouldLoseAFieldIsRefusedAndChangesNothing(@TempDir Path directory)
      throws IOException {
    Table<Session> sessions = Table.ofJson("sessions/", Session.class);
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      for (Client client : List.of(fixture.connectStoreClient(), fixture.connectMirror())) {
        client.put(sessions, "a", new Session());
        Session session = client.readFresh(view -> view.get(sessions, "a")).value().orElseThrow();
        session.user = "bob";
        session.isRevoked = true;

        assertThatThrownBy(
                () ->
                    client.write(
                        txn -> {
                          assertThat(txn.get(sessions, "a")).isPresent();
                          txn.put(sessions, "a", session);
                        }))
            .hasMessageContainingAll("sessions/a", "/isRevoked", "transient");
        assertFailsWith(ErrorCode.INVALID_VALUE, () -> client.put(sessions, "a", session));
        assertThat(client.readFresh(view -> view.get(sessions, "a")).value().orElseThrow().user)
            .isEqualTo("ann");
      }
    }
  }

  @Test
  void rowWithoutItsComputedMemberIsRefusedRepairedAndDeleted(@TempDir Path directory)
      throws IOException {
    Table<Session> sessions = Table.ofJson("sessions/", Session.class);
    Table<ObjectNode> trees = Table.ofJson("sessions/", ObjectNode.class);
    Query<ObjectNode> expired = trees.getIndex("state").select("expired");
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      fixture.createIndex(IndexSpec.of("state", "sessions/", IndexField.ofJson("/state")));
      for (Client client : List.of(fixture.connectStoreClient(), fixture.connectMirror())) {
        Session.IS_EXPIRED.set(false);
        for (String key : List.of("a", "b", "c")) {
          client.put(sessions, key, new Session());
        }
        assertThatThrownBy(
                () ->
                    client.readFresh(
                        view -> view.count(sessions.getIndex("state").select("expired"))))
            .isInstanceOf(IllegalArgumentException.class)
            .hasMessageContainingAll("index state", "/state", "give the member a getter");
        Session.IS_EXPIRED.set(true);
        assertThatThrownBy(() -> client.readFresh(view -> view.get(sessions, "a")))
            .hasMessageContainingAll("sessions/a", "/state", "replace the row", "JsonNode");

        client.write(
            txn -> {
              txn.replace(sessions, "a", new Session());
              txn.put(trees, "b", txn.get(trees, "b").orElseThrow().put("state", "expired"));
              txn.delete(sessions, "c");
            });
        assertThat(client.readFresh(view -> view.findKeys(expired)).value())
            .containsExactly("a", "b");
        assertThat(client.readFresh(view -> view.get(sessions, "a")).value()).isPresent();
        assertThat(client.readFresh(view -> view.get(sessions, "b")).value()).isPresent();
        assertThat(client.readFresh(view -> view.get(sessions, "c")).value()).isEmpty();
      }
    }
  }

  @Test
  void selectsRowsInTimeOrder(@TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      fixture.createIndex(
          IndexSpec.of(
              "grants",
              "grants/",
              IndexField.ofJson("/user"),
              IndexField.ofJson("/role"),
              IndexField.ofJson("/expiresAt", FieldType.INSTANT)));
      Client writer = fixture.connectStoreClient();
      writer.put(GRANTS, "a", new Grant(USER, Role.READER, NOON.plusMillis(500)));
      writer.put(
          ClientFixture.TEXT,
          "grants/b",
          "{\"user\":\"%s\",\"role\":\"read-only\",\"expiresAt\":\"%s\"}".formatted(USER, NOON));
      writer.put(GRANTS, "c", new Grant(USER, Role.READER, NOON.plusNanos(500_000_001)));
      writer.put(GRANTS, "d", new Grant(USER, Role.ADMIN, NOON));
      Query<Grant> expired =
          GRANTS.getIndex("grants").select(USER, Role.READER).atMost(NOON.plusMillis(500));

      for (Client client : List.of(writer, fixture.connectMirror())) {
        assertThat(client.readFresh(view -> view.find(expired)).value())
            .map(Row::key)
            .containsExactly("b", "a");
        assertThat(
                client
                    .read(view -> view.find(GRANTS.getIndex("grants"), USER, Role.READER, NOON))
                    .value())
            .map(Row::key)
            .containsExactly("b");
        assertThatThrownBy(() -> client.read(view -> view.find(ClientFixture.BY_OWNER, NOON)))
            .hasMessageContaining("FieldType.INSTANT");
        assertFailsWith(
            ErrorCode.GUARD_FAILED, () -> client.write(txn -> txn.requireCountAtMost(expired, 1)));
      }
    }
  }
}
