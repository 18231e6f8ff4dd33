package io.revmirror.client.internal.api;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells which commits of a bulk job may be under a unique index. It never blocks: without a recent
 * and complete catalog, every commit may be. Used by one thread at a time.
 */
final class UniqueIndexCoverage {
  private static final long MAX_CATALOG_AGE_NANOS = SECONDS.toNanos(1);

  private final Supplier<CompletableFuture<IndexCatalog>> catalogReader;
  private final BooleanSupplier hasKeyPrefixes;
  private final LongSupplier clock;
  private @Nullable CompletableFuture<IndexCatalog> catalogRead;
  private long readStartNanos;

  UniqueIndexCoverage(
      Supplier<CompletableFuture<IndexCatalog>> catalogReader,
      BooleanSupplier hasKeyPrefixes,
      LongSupplier clock) {
    this.catalogReader = catalogReader;
    this.hasKeyPrefixes = hasKeyPrefixes;
    this.clock = clock;
  }

  boolean mayCoverKeys(List<byte[]> keys) {
    if (catalogRead == null
        || (catalogRead.isDone() && clock.getAsLong() - readStartNanos > MAX_CATALOG_AGE_NANOS)) {
      readStartNanos = clock.getAsLong();
      catalogRead = catalogReader.get();
    }
    if (catalogRead.state() != Future.State.SUCCESS) {
      return true;
    }
    IndexCatalog catalog = catalogRead.resultNow();
    return mayOmitIndexes(catalog)
        || catalog.definitions().stream()
            .map(IndexDefinition::spec)
            .anyMatch(spec -> spec.unique() && keys.stream().anyMatch(spec::coversKey));
  }

  void invalidateCatalog() {
    catalogRead = null;
  }

  /** A node omits each index that extends beyond the client's key prefixes, but counts its id. */
  private boolean mayOmitIndexes(IndexCatalog catalog) {
    return catalog.definitions().size() < catalog.nextIndexId() - 1
        && hasKeyPrefixes.getAsBoolean();
  }
}
