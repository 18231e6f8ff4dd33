package io.revmirror.bench.driver.revmirror;

import io.revmirror.bench.driver.CommitFailedException;
import io.revmirror.bench.driver.IndexedClient;
import io.revmirror.bench.driver.TargetTransaction;
import io.revmirror.bench.driver.TargetView;
import io.revmirror.bench.system.Tasks;
import io.revmirror.client.Client;
import io.revmirror.client.CommitOutcome;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.Query;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The commit path that a {@code Mirror} and a {@code StoreClient} share. */
public abstract class RevmirrorClient<C extends Client> implements IndexedClient {
  private final C client;

  RevmirrorClient(C client) {
    this.client = client;
  }

  /** Returns the underlying client, for scenarios that only Revmirror runs. */
  public final C getClient() {
    return client;
  }

  @Override
  public final CompletableFuture<Long> commitTransaction(Consumer<TargetTransaction> body) {
    return client
        .<@Nullable Void>transactAsync(
            transaction -> {
              body.accept(new RevmirrorTransaction(transaction));
              return null;
            })
        .handle(
            (result, failure) -> {
              if (failure != null) {
                throw translateFailure(Tasks.unwrapFailure(failure));
              }
              return result.revision();
            });
  }

  private RuntimeException translateFailure(Throwable failure) {
    return switch (failure) {
      case OutcomeUnknownException unknown ->
          new CommitFailedException(unknown.getCode().name(), () -> resolveOutcome(unknown));
      case RevmirrorException known -> new CommitFailedException(known.getCode().name());
      default -> new CompletionException(failure);
    };
  }

  private OptionalLong resolveOutcome(OutcomeUnknownException unknown) {
    CommitOutcome outcome = client.resolveCommit(unknown.getTransactionId());
    return outcome.committed() ? OptionalLong.of(outcome.revision()) : OptionalLong.empty();
  }

  @Override
  public final void close() {
    client.close();
  }

  @Override
  public final void scanRows(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> visitor) {
    Query<byte[]> range = Table.RAW.selectAll().atLeast(fromKey).lessThan(toKey);
    try (Snapshot snapshot = client.pinSnapshot()) {
      snapshot.forEach(range, row -> visitor.accept(row.rawKey(), row.value()));
    }
  }

  @Override
  public final void readSnapshot(Consumer<TargetView> reader) {
    try (Snapshot snapshot = client.pinSnapshot()) {
      reader.accept(new RevmirrorView(snapshot));
    }
  }
}
