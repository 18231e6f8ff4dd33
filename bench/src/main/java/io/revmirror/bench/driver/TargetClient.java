package io.revmirror.bench.driver;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A thread-safe connection that commits transactions. */
public interface TargetClient extends AutoCloseable {
  /**
   * Runs {@code body} until an attempt commits without a conflict. Does not wait for the commit.
   *
   * @return the commit's revision, or a {@link CommitFailedException}
   */
  CompletableFuture<Long> commitTransaction(Consumer<TargetTransaction> body);

  /** Passes each row from {@code fromKey} up to, but excluding, {@code toKey}, in any order. */
  void scanRows(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> visitor);

  @Override
  void close();
}
