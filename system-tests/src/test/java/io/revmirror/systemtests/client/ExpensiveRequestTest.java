package io.revmirror.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.CommitResult;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpensiveRequestTest {
  private static final Table<String> ROWS = Table.ofStrings("rows/");
  private static final String LARGE_VALUE = "{\"padding\":\"" + "x".repeat(1_000_000) + "\"}";

  @Test
  void smallCommitOvertakesTheLargeOnesOfItsOwnClient(@TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      StoreClient client = fixture.connectStoreClient();
      List<CompletableFuture<Long>> largeRevisions =
          IntStream.range(0, 16)
              .mapToObj(index -> putRow(client, "large" + index, LARGE_VALUE))
              .toList();
      long smallRevision = putRow(client, "small", "").join();

      assertThat(largeRevisions.stream().map(CompletableFuture::join)).doesNotHaveDuplicates();
      assertThat(smallRevision).isLessThan(largeRevisions.getLast().join());
    }
  }

  private static CompletableFuture<Long> putRow(StoreClient client, String key, String value) {
    return client
        .transactAsync(
            transaction -> {
              transaction.put(ROWS, key, value);
              return key;
            })
        .thenApply(CommitResult::revision);
  }
}
