package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.StoreClient;
import io.revmirror.client.View;
import io.revmirror.engine.model.Limits;
import io.revmirror.systemtests.client.ClientFixture.ClientKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code getAll} and {@code prefetch}, on a mirror and on a store client. */
@ParameterizedClass
@EnumSource(ClientKind.class)
class MultiGetTest {
  private static ClientFixture fixture;
  private static StoreClient writer;

  @Parameter ClientKind kind;
  private Client client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    fixture = new ClientFixture(directory, 1);
    writer = fixture.connectStoreClient();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void connectClient() {
    client = fixture.connectClient(kind);
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void returnsOneValueForEachKeyAtOneRevision() {
    List<String> keys = IntStream.range(0, 400).mapToObj(index -> "k" + index * 7 % 300).toList();
    client.write(
        txn ->
            keys.stream()
                .filter(key -> !key.endsWith("0"))
                .forEach(key -> txn.put(TEXT, key, key)));

    try (var snapshot = client.pinSnapshot()) {
      writer.write(txn -> keys.forEach(key -> txn.delete(TEXT, key)));
      assertThat(snapshot.getAll(TEXT, keys))
          .isEqualTo(
              keys.stream().map(key -> Optional.of(key).filter(_ -> !key.endsWith("0"))).toList());
      assertThat(snapshot.getAll(List.of())).isEmpty();
      assertThat(snapshot.getAll(List.of(new byte[0], new byte[Limits.MAX_KEY_BYTES + 1])))
          .containsExactly(Optional.empty(), Optional.empty());
    }
  }

  @Test
  void returnsValuesBeyondTheByteLimitOfOneReply() {
    List<String> keys = List.of("a", "b", "c", "d");
    keys.forEach(key -> client.put(TEXT, key, key.repeat(600_000)));

    List<Optional<String>> values = client.read(view -> view.getAll(TEXT, keys)).value();

    assertThat(values)
        .isEqualTo(keys.stream().map(key -> Optional.of(key.repeat(600_000))).toList());
  }

  @Test
  void returnsIndependentCopiesForDuplicateKeys() {
    client.put(TEXT, "shared", "value");
    byte[] key = TEXT.toRawKey("shared");
    try (var snapshot = client.pinSnapshot()) {
      List<Optional<byte[]>> values = snapshot.getAll(List.of(key, key));
      Arrays.fill(values.getFirst().orElseThrow(), (byte) 0);

      assertThat(values.getLast().orElseThrow()).asString(UTF_8).isEqualTo("value");
      assertThat(snapshot.get(TEXT, "shared")).contains("value");
    }
  }

  @Test
  void returnsOwnWritesOfTransaction() {
    List<String> keys = List.of("deleted", "replaced", "unchanged");
    client.write(txn -> keys.forEach(key -> txn.put(TEXT, key, "old")));
    client.write(
        txn -> {
          txn.delete(TEXT, "deleted");
          txn.put(TEXT, "replaced", "new");
          assertThat(txn.getAll(TEXT, keys))
              .containsExactly(Optional.empty(), Optional.of("new"), Optional.of("old"));
        });
  }

  @Test
  void transactionDependsOnReadKeysButNotOnPrefetchedKeys() {
    assertThat(countAttempts(view -> view.getAll(TEXT, List.of("other", "inserted")))).isEqualTo(2);
    assertThat(countAttempts(view -> view.prefetch(TEXT.toRawKey("inserted")))).isEqualTo(1);
  }

  /** Inserts a row after the first attempt has run {@code reader}. */
  private int countAttempts(Consumer<View> reader) {
    client.write(txn -> txn.delete(TEXT, "inserted"));
    AtomicInteger attemptCount = new AtomicInteger();
    client.write(
        txn -> {
          reader.accept(txn);
          if (attemptCount.incrementAndGet() == 1) {
            CompletableFuture.runAsync(() -> writer.put(TEXT, "inserted", "value")).join();
          }
          txn.put(TEXT, "result", "value");
        });
    return attemptCount.get();
  }
}
