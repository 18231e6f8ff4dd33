package io.revmirror.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.Table;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PrefixDeletionTest {
  private static ClientFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource
  void secondCallDeletesWhatAnInterruptedOneLeft(ClientFixture.ClientKind kind) {
    Client client = fixture.connectClient(kind);
    Table<String> table = Table.ofStrings("devices/");
    try (BulkWriter writer = client.openBulkWriter()) {
      IntStream.range(0, 5000).forEach(index -> writer.put(table, "" + index, "{\"owner\":\"a\"}"));
    }
    client.put(ClientFixture.TEXT, "devices0", "kept");
    AtomicLong firstCount = new AtomicLong();
    assertThatThrownBy(
            () ->
                client.deletePrefix(
                    table.toRawKey(""),
                    progress -> {
                      firstCount.set(progress.deletedCount());
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);

    assertThat(firstCount).hasValueBetween(1, 4999);
    assertThat(client.deletePrefix(table.toRawKey("")).deletedCount())
        .isEqualTo(5000 - firstCount.get());
    assertThat(client.read(view -> view.count(ClientFixture.BY_OWNER)).value()).isZero();
    assertThat(ClientFixture.readText(client, "devices0")).contains("kept");
  }

  @Test
  void deletesRowsWhoseIndexChangesExceedTheCommitLimit() {
    Client client = fixture.connectStoreClient();
    Table<String> table = Table.ofStrings("wide/");
    String value = "{\"numbers\":" + IntStream.range(0, 500).boxed().toList() + "}";
    IntStream.range(0, 6).forEach(index -> client.put(table, "k".repeat(1000) + index, value));
    // Each index has 0.5 MB of entries for each row, so even one row exceeds the limit.
    for (int index = 0; index < 5; index++) {
      fixture.createIndex(
          IndexSpec.of("wide" + index, "wide/", IndexField.ofJson("/numbers", FieldType.INTEGER)));
    }
    assertThat(client.deletePrefix(table.toRawKey("")).deletedCount()).isEqualTo(6);
    assertThat(client.read(view -> view.count(table.getIndex("wide0"))).value()).isZero();
  }
}
