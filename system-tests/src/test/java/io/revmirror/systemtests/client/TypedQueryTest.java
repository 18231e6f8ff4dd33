package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.revmirror.client.Client;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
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
