package io.revmirror.client.internal.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UniqueIndexCoverageTest {
  private static final IndexSpec SPEC =
      IndexSpec.of("email", "users/", IndexField.ofJson("/email"));
  private static final IndexCatalog UNIQUE_CATALOG =
      IndexCatalog.EMPTY.withIndex(IndexDefinition.ofReady(1, SPEC.asUnique()));
  private static final List<byte[]> USER_KEYS = List.of(Keys.fromString("users/1"));

  private CompletableFuture<IndexCatalog> catalogRead = new CompletableFuture<>();
  private boolean hasKeyPrefixes;
  private long nowNanos;
  private final UniqueIndexCoverage coverage =
      new UniqueIndexCoverage(() -> catalogRead, () -> hasKeyPrefixes, () -> nowNanos);

  @Test
  void coversOnlyKeysUnderAUniqueIndex() {
    catalogRead.complete(
        UNIQUE_CATALOG.withIndex(
            IndexDefinition.ofReady(2, IndexSpec.of("all", "", IndexField.ofJson("/a")))));
    assertThat(coverage.mayCoverKeys(USER_KEYS)).isTrue();
    assertThat(coverage.mayCoverKeys(List.of(Keys.fromString("devices/1")))).isFalse();
  }

  @Test
  void coversAllKeysWithoutACatalog() {
    assertThat(coverage.mayCoverKeys(USER_KEYS)).isTrue();
    catalogRead.completeExceptionally(new IllegalStateException("unavailable"));
    assertThat(coverage.mayCoverKeys(USER_KEYS)).isTrue();
  }

  @Test
  void coversAllKeysIfKeyPrefixesMayHideAnIndex() {
    catalogRead.complete(UNIQUE_CATALOG.withoutIndex(1));
    assertThat(coverage.mayCoverKeys(USER_KEYS)).isFalse();
    hasKeyPrefixes = true;
    assertThat(coverage.mayCoverKeys(USER_KEYS)).isTrue();
  }

  @Test
  void rereadsAnExpiredOrInvalidatedCatalog() {
    catalogRead.complete(IndexCatalog.EMPTY);
    assertThat(coverage.mayCoverKeys(USER_KEYS)).isFalse();

    catalogRead = CompletableFuture.completedFuture(UNIQUE_CATALOG);
    nowNanos += SECONDS.toNanos(2);
    assertThat(coverage.mayCoverKeys(USER_KEYS)).isTrue();

    catalogRead = CompletableFuture.completedFuture(IndexCatalog.EMPTY);
    coverage.invalidateCatalog();
    assertThat(coverage.mayCoverKeys(USER_KEYS)).isFalse();
  }
}
