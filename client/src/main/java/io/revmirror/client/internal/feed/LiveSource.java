package io.revmirror.client.internal.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.client.FeedPosition;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.client.internal.sync.StreamFeed;
import io.revmirror.client.internal.sync.StreamListener;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.read.PreviousRowsReply;
import io.revmirror.protocol.read.PreviousRowsRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The commits that the nodes stream. The polling thread runs the stream's events itself, so a
 * consumer that does not poll fills the {@link StreamFeed}, which then stops reading its socket.
 *
 * <p>The log has no previous rows. They are read from a node's row history a page at a time, and
 * the next page is requested while the consumer works on the present one.
 */
final class LiveSource implements CommitSource, StreamListener {
  /** Enough changes for a full page, in addition to the batches that the stream has queued. */
  private static final int READ_AHEAD_CHANGE_COUNT = 2 * PreviousRowsRequest.MAX_CHANGE_COUNT;

  private static final int READ_AHEAD_BYTES = 2 << 20;
  private static final int MAX_REQUEST_KEY_BYTES = 256 << 10;

  /** At {@code nanos}, the store had no commit after {@code revision}. */
  private record Confirmation(long revision, long nanos) {}

  private final ChangeStream stream;
  private final FeedFilter filter;
  private final boolean includesPreviousRows;
  private final LongSupplier nanoClock;
  private final LongConsumer confirmationListener;
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final Deque<RawCommit> commits = new ArrayDeque<>();

  /** The changes of {@link #commits} whose previous rows are not set yet. */
  private final Deque<RawChange> incompleteChanges = new ArrayDeque<>();

  private final StreamFeed feed;
  private final CompletableFuture<?> feedEnd;
  private @Nullable CompletableFuture<PreviousRowsReply> page;
  private @Nullable Confirmation confirmation;
  private UUID clusterId;
  private ClusterHistory history = ClusterHistory.EMPTY;
  private FeedPosition returnedPosition;
  private FeedPosition receivedPosition;
  private int queuedChangeCount;
  private long queuedBytes;

  /**
   * {@code confirmationListener} gets each time at which no later commit than the returned existed.
   */
  LiveSource(
      ChangeStream stream,
      FeedPosition start,
      FeedFilter filter,
      boolean includesPreviousRows,
      LongSupplier nanoClock,
      LongConsumer confirmationListener) {
    this.stream = stream;
    this.filter = filter;
    this.includesPreviousRows = includesPreviousRows;
    this.nanoClock = nanoClock;
    this.confirmationListener = confirmationListener;
    clusterId = start.clusterId();
    returnedPosition = start;
    receivedPosition = start;
    feed = stream.followVerified(start.revision(), this, events::add);
    feedEnd = feed.getCompletion();
    Futures.addCallback(feedEnd, (_, _) -> events.add(() -> {}));
  }

  @Override
  public @Nullable RawCommit pollCommit(long deadlineNanos) throws InterruptedException {
    readAhead();
    while (commits.isEmpty()) {
      if (feedEnd.isDone()) {
        var _ = Futures.joinFuture(feedEnd);
      }
      long remainingNanos = deadlineNanos - nanoClock.getAsLong();
      Runnable event = remainingNanos > 0 ? events.poll(remainingNanos, NANOSECONDS) : null;
      if (event == null) {
        return null;
      }
      event.run();
      readAhead();
    }
    while (isFirstCommitIncomplete()) {
      if (!tryReceivePage(deadlineNanos)) {
        return null;
      }
    }
    RawCommit commit = commits.removeFirst();
    queuedChangeCount -= commit.changes().size();
    queuedBytes -= countBytes(commit);
    returnedPosition = commit.position();
    reportConfirmation();
    return commit;
  }

  @Override
  public FeedPosition getPosition() {
    return commits.isEmpty() ? receivedPosition : returnedPosition;
  }

  @Override
  public boolean hasEnded() {
    return false;
  }

  @Override
  public void close() {
    feed.close();
  }

  @Override
  public void onHistory(UUID currentClusterId, ClusterHistory currentHistory) {
    clusterId = currentClusterId;
    history = currentHistory;
  }

  @Override
  public boolean onBatch(ChangeBatch batch) {
    returnedPosition = getPosition();
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      RawCommit commit =
          cursor.getRevision() > receivedPosition.revision()
              ? filter.readCommit(cursor, clusterId, history)
              : null;
      if (commit != null) {
        commits.addLast(commit);
        queuedChangeCount += commit.changes().size();
        queuedBytes += countBytes(commit);
        if (includesPreviousRows) {
          incompleteChanges.addAll(commit.changes());
        }
      }
    }
    receivedPosition = FeedPositions.createPosition(clusterId, history, batch.getRevision());
    return true;
  }

  @Override
  public void onConfirmed(long nanos) {
    if (confirmation == null) {
      confirmation = new Confirmation(receivedPosition.revision(), nanos);
      reportConfirmation();
    }
  }

  private void reportConfirmation() {
    if (confirmation != null && confirmation.revision() <= getPosition().revision()) {
      confirmationListener.accept(confirmation.nanos());
      confirmation = null;
    }
  }

  /** Runs only the events that are queued now, so that it ends even if no change is selected. */
  private void readAhead() {
    for (int count = events.size();
        count > 0 && queuedChangeCount < READ_AHEAD_CHANGE_COUNT && queuedBytes < READ_AHEAD_BYTES;
        count--) {
      events.remove().run();
    }
    requestPageIfIdle();
  }

  private boolean isFirstCommitIncomplete() {
    return !incompleteChanges.isEmpty()
        && incompleteChanges.getFirst().getRevision() == commits.getFirst().position().revision();
  }

  private void requestPageIfIdle() {
    if (page != null || incompleteChanges.isEmpty()) {
      return;
    }
    List<PreviousRowsRequest.Change> changes = new ArrayList<>();
    int keyBytes = 0;
    for (RawChange change : incompleteChanges) {
      changes.add(new PreviousRowsRequest.Change(change.getRevision(), change.getKey()));
      keyBytes += change.getKey().length;
      if (changes.size() == PreviousRowsRequest.MAX_CHANGE_COUNT
          || keyBytes >= MAX_REQUEST_KEY_BYTES) {
        break;
      }
    }
    page = stream.readPreviousRows(changes);
  }

  private boolean tryReceivePage(long deadlineNanos) throws InterruptedException {
    PreviousRowsReply reply;
    try {
      reply = requireNonNull(page).get(deadlineNanos - nanoClock.getAsLong(), NANOSECONDS);
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException e) {
      throw Futures.rethrowFailure(requireNonNull(e.getCause()));
    }
    page = null;
    reply.entries().forEach(entry -> incompleteChanges.removeFirst().setPreviousRow(entry.row()));
    readAhead();
    return true;
  }

  private static long countBytes(RawCommit commit) {
    long byteCount = 0;
    for (RawChange change : commit.changes()) {
      StoredRow row = change.getRow();
      byteCount += change.getKey().length + (row == null ? 0 : row.value().length);
    }
    return byteCount;
  }
}
