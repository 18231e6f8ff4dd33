package io.revmirror.client.internal.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.FeedStatistics;
import io.revmirror.client.RejectedException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.support.Services;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A change feed of raw rows. Its only state is its position: after any failure it drops its {@link
 * CommitSource}, and opens the next one there. The nodes are always asked first, so they also check
 * the identity's role and key prefixes before a backup is read.
 */
public final class FeedReader implements AutoCloseable {
  /** A running backup is a few hundred milliseconds behind a compaction. */
  private static final long BACKUP_WAIT_NANOS = SECONDS.toNanos(5);

  private static final long BACKUP_POLL_MILLIS = 100;

  private static final Logger LOGGER = LoggerFactory.getLogger(FeedReader.class);

  private final ClientContext context;
  private final FeedOptions options;
  private final FeedFilter filter;
  private final @Nullable BackupSourceProvider backupProvider;
  private final ChangeStream stream;

  /** Held while polling, so that closing frees no source that is in use. */
  private final ReentrantLock sourceLock = new ReentrantLock();

  private final AtomicLong progressRevision = new AtomicLong();
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong backupCommitCount = new AtomicLong();
  private @Nullable CommitSource source;
  private volatile FeedPosition position;
  private volatile long confirmedNanos;

  /** Creates a feed that selects its cluster from the configured endpoints. */
  public FeedReader(
      Supplier<ClientContext> contextFactory, FeedOptions options, Scope defaultScope) {
    this(contextFactory, options, defaultScope, /* parent= */ null);
  }

  /**
   * Connects, and waits until the start is verified. It owns the context that it creates.
   *
   * @param parent see {@link ClusterConnections#inheritBinding}
   */
  public FeedReader(
      Supplier<ClientContext> contextFactory,
      FeedOptions options,
      Scope defaultScope,
      @Nullable ClusterConnections parent) {
    this.options = options;
    filter = FeedFilter.fromOptions(options, defaultScope);
    backupProvider = options.getBackupDirectory().map(FeedReader::loadBackupProvider).orElse(null);
    context = contextFactory.get();
    confirmedNanos = context.getNanoTime();
    progressRevision.set(options.getStartRevision().orElse(0));
    stream = new ChangeStream(context, filter.scope(), progressRevision::get, parent);
    try {
      if (options.includesPreviousRows()) {
        stream.holdRowHistory();
      }
      position =
          FeedPositions.resolveStart(options, Futures.joinFuture(stream.readCurrentPosition()));
    } catch (RuntimeException e) {
      stream.raiseMinReadRevision(stream.getSeenRevision());
      stream.close();
      throw e;
    }
    progressRevision.set(position.revision());
    source = openLiveSource();
  }

  public FeedFilter getFilter() {
    return filter;
  }

  /** Returns the next commit, or null after {@code timeoutNanos}. */
  public @Nullable RawCommit pollCommit(long timeoutNanos) throws InterruptedException {
    long deadlineNanos = context.getNanoTime() + timeoutNanos;
    sourceLock.lockInterruptibly();
    try {
      RawCommit commit;
      do {
        commit = pollSource(deadlineNanos);
      } while (commit == null && !context.hasPassed(deadlineNanos));
      return commit;
    } catch (RejectedException e) {
      stream.raiseMinReadRevision(stream.getSeenRevision());
      throw e;
    } finally {
      sourceLock.unlock();
      closeSourceIfClosed();
    }
  }

  /** The later reads of this process include the result (P5). */
  public FeedPosition getPosition() {
    FeedPosition current = position;
    stream.raiseMinReadRevision(current.revision());
    return current;
  }

  public FeedStatistics getStatistics() {
    return new FeedStatistics(
        getPosition().revision(),
        Duration.ofNanos(Math.max(0, context.getNanoTime() - confirmedNanos)),
        commitCount.get(),
        backupCommitCount.get());
  }

  @Override
  public void close() {
    stream.close();
    closeSourceIfClosed();
  }

  private static BackupSourceProvider loadBackupProvider(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException("backup directory " + directory + " does not exist");
    }
    return Services.findService(BackupSourceProvider.class)
        .orElseThrow(
            () ->
                new IllegalStateException("withBackupDirectory needs the library revmirror-tools"));
  }

  private @Nullable RawCommit pollSource(long deadlineNanos) throws InterruptedException {
    requireUsableContext();
    CommitSource current = source != null ? source : openLiveSource();
    source = current;
    boolean isLive = current instanceof LiveSource;
    RawCommit commit;
    try {
      // A wait ends each second, because an OutOfMemoryError may have lost the event that ends it.
      long checkNanos = context.getNanoTime() + SECONDS.toNanos(1);
      commit = current.pollCommit(deadlineNanos - checkNanos < 0 ? deadlineNanos : checkNanos);
    } catch (RuntimeException | Error e) {
      closeSource();
      if (isLive
          && e instanceof RevmirrorException refusal
          && refusal.getCode() == ErrorCode.COMPACTED) {
        source = openBackupSource(refusal);
        return null;
      }
      throw e;
    }
    position = commit == null ? current.getPosition() : commit.position();
    progressRevision.set(position.revision());
    if (commit != null) {
      stream.raiseMinReadRevision(position.revision());
      commitCount.incrementAndGet();
      backupCommitCount.addAndGet(isLive ? 0 : 1);
    } else if (current.hasEnded()) {
      closeSource();
    }
    return commit;
  }

  private void requireUsableContext() {
    if (context.isClosed()) {
      throw Failures.fromCode(ErrorCode.CLOSED, "the change feed is closed");
    }
    if (context.hasFailed()) {
      context.closeAfterFailure();
      throw Failures.fromCode(
          ErrorCode.CLOSED,
          "an OutOfMemoryError has closed the change feed; subscribe again after its position");
    }
  }

  private CommitSource openLiveSource() {
    return new LiveSource(
        stream,
        position,
        filter,
        options.includesPreviousRows(),
        context::getNanoTime,
        nanos -> confirmedNanos = nanos);
  }

  private CommitSource openBackupSource(RevmirrorException refusal) throws InterruptedException {
    if (backupProvider == null) {
      throw refusal;
    }
    Path directory = options.getBackupDirectory().orElseThrow();
    LOGGER.info(
        "Reading the commits after revision {} from {}: {}",
        position.revision(),
        directory,
        refusal.getMessage());
    long deadlineNanos = context.getNanoTime() + BACKUP_WAIT_NANOS;
    do {
      StreamPosition current = Futures.joinFuture(stream.readCurrentPosition());
      CommitSource opened =
          backupProvider.openSource(
              directory, position, current, filter, options.includesPreviousRows());
      if (opened != null) {
        return opened;
      }
      Thread.sleep(BACKUP_POLL_MILLIS);
    } while (!context.hasPassed(deadlineNanos));
    throw Failures.fromCode(
        ErrorCode.COMPACTED,
        "neither the nodes nor the backup in %s have what follows revision %d; check that the backup is running"
            .formatted(directory, position.revision()));
  }

  /** Whichever of {@link #close} and a concurrent poll ends last frees the source. */
  private void closeSourceIfClosed() {
    if (context.isClosed() && sourceLock.tryLock()) {
      try {
        closeSource();
      } finally {
        sourceLock.unlock();
      }
    }
  }

  private void closeSource() {
    if (source != null) {
      source.close();
      source = null;
    }
  }
}
