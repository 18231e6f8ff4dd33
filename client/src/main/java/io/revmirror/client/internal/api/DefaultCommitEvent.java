package io.revmirror.client.internal.api;

import io.revmirror.client.CommitEvent;
import io.revmirror.client.Row;
import io.revmirror.client.RowChange;
import io.revmirror.client.Table;
import io.revmirror.client.internal.codec.CatalogSource;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.client.internal.read.ScopeCheck;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link CommitEvent}. */
final class DefaultCommitEvent extends CommitEvent implements CatalogSource {
  private record RawChange(byte[] key, @Nullable StoredRow row) {}

  private final long revision;
  private final IndexCatalog catalog;
  private final ScopeCheck scopeCheck;
  private final TransactionId transactionId;
  private final Optional<CommitOrigin> origin;
  private final List<RawChange> changes = new ArrayList<>();
  private final CompletableFuture<Void> decodeFailure = new CompletableFuture<>();

  /** Copies the row changes of the current commit of {@code cursor}. */
  DefaultCommitEvent(ChangeCursor cursor, IndexCatalog catalog, ScopeCheck scopeCheck) {
    this.scopeCheck = scopeCheck;
    this.catalog = catalog;
    revision = cursor.getRevision();
    transactionId = cursor.getTransactionId();
    origin = cursor.getOrigin();
    while (cursor.nextChange()) {
      if (cursor.getType() == ChangeType.PUT_ROW) {
        StoredRow row = cursor.copyRow();
        changes.add(new RawChange(row.key(), row));
      } else if (cursor.getType() == ChangeType.DELETE_ROW) {
        changes.add(new RawChange(cursor.copyKey(), null));
      }
    }
  }

  @Override
  public long getRevision() {
    return revision;
  }

  @Override
  public TransactionId getTransactionId() {
    return transactionId;
  }

  @Override
  public Optional<CommitOrigin> getOrigin() {
    return origin;
  }

  @Override
  public <T> List<RowChange<T>> getChanges(Table<T> table) {
    scopeCheck.requirePrefix("changes", table.toRawKey(""));
    return changes.stream()
        .filter(change -> DefaultTable.from(table).containsKey(change.key()))
        .map(
            change ->
                new RowChange<>(
                    table,
                    change.key().clone(),
                    Optional.ofNullable(change.row()).map(row -> decodeRow(table, row))))
        .toList();
  }

  @Override
  public IndexCatalog getCatalog() {
    return catalog;
  }

  @Override
  public void countScopeRefusal() {
    scopeCheck.countRefusal();
  }

  boolean hasChanges() {
    return !changes.isEmpty();
  }

  boolean hasDecodeFailure() {
    return decodeFailure.isDone();
  }

  /** Runs {@code action} once, as soon as a row has failed to decode. */
  void addDecodeFailureAction(Runnable action) {
    var _ = decodeFailure.thenRun(action);
  }

  private <T> Row<T> decodeRow(Table<T> table, StoredRow row) {
    try {
      return DefaultTable.from(table).decodeRow(RowSource.copyRow(row), this);
    } catch (RuntimeException e) {
      decodeFailure.complete(null);
      throw e;
    }
  }
}
