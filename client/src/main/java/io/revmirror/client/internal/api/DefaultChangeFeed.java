package io.revmirror.client.internal.api;

import io.revmirror.client.ChangeFeed;
import io.revmirror.client.FeedChange;
import io.revmirror.client.FeedCommit;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.FeedStatistics;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.feed.FeedReader;
import io.revmirror.client.internal.feed.RawChange;
import io.revmirror.client.internal.feed.RawCommit;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.client.internal.support.Timeouts;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link ChangeFeed}, which decodes the rows of a {@link FeedReader}. */
final class DefaultChangeFeed implements ChangeFeed {
  private final FeedReader reader;
  private final boolean includesPreviousRows;
  private final Consumer<ChangeFeed> closeListener;

  DefaultChangeFeed(
      FeedReader reader, boolean includesPreviousRows, Consumer<ChangeFeed> closeListener) {
    this.reader = reader;
    this.includesPreviousRows = includesPreviousRows;
    this.closeListener = closeListener;
  }

  @Override
  public Optional<FeedCommit> pollCommit(Duration timeout) throws InterruptedException {
    TransactionScope.requireOutsideBody();
    long timeoutNanos = timeout.isZero() ? 0 : Timeouts.toTimeoutNanos("timeout", timeout);
    return Optional.ofNullable(reader.pollCommit(timeoutNanos)).map(Commit::new);
  }

  @Override
  public FeedPosition getPosition() {
    return reader.getPosition();
  }

  @Override
  public FeedStatistics getStatistics() {
    return reader.getStatistics();
  }

  @Override
  public void close() {
    reader.close();
    closeListener.accept(this);
  }

  private final class Commit implements FeedCommit {
    private final RawCommit commit;

    Commit(RawCommit commit) {
      this.commit = commit;
    }

    @Override
    public FeedPosition getPosition() {
      return commit.position();
    }

    @Override
    public TransactionId getTransactionId() {
      return commit.transactionId();
    }

    @Override
    public Optional<CommitOrigin> getOrigin() {
      return commit.origin();
    }

    @Override
    public <T> List<FeedChange<T>> getChanges(Table<T> table) {
      byte[] prefix = table.toRawKey("");
      if (!table.equals(Table.RAW) && !reader.getFilter().containsPrefix(prefix)) {
        throw Failures.fromCode(
            ErrorCode.OUT_OF_SCOPE,
            "the table with prefix '%s' is not inside the feed's %s"
                .formatted(Keys.toDisplayString(prefix), reader.getFilter()));
      }
      return commit.changes().stream()
          .filter(change -> Keys.hasPrefix(change.getKey(), prefix))
          .<FeedChange<T>>map(change -> new Change<>(DefaultTable.from(table), change))
          .toList();
    }
  }

  private final class Change<T> implements FeedChange<T> {
    private final DefaultTable<T> table;
    private final RawChange change;

    Change(DefaultTable<T> table, RawChange change) {
      this.table = table;
      this.change = change;
    }

    @Override
    public String getKey() {
      return table.toKey(change.getKey());
    }

    @Override
    public byte[] getRawKey() {
      return change.getKey().clone();
    }

    @Override
    public Optional<Row<T>> getRow() {
      return decodeRow(change.getRow());
    }

    @Override
    public Optional<Row<T>> getPreviousRow() {
      if (!includesPreviousRows) {
        throw new IllegalStateException("the feed was opened with withPreviousRows(false)");
      }
      return decodeRow(change.getPreviousRow());
    }

    /** A feed does not know the indexes of past revisions, so it checks no row against them. */
    private Optional<Row<T>> decodeRow(@Nullable StoredRow row) {
      return Optional.ofNullable(row)
          .map(stored -> table.decodeRow(RowSource.copyRow(stored), () -> IndexCatalog.EMPTY));
    }
  }
}
