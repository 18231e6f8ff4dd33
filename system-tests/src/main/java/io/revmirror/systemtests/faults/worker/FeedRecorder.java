package io.revmirror.systemtests.faults.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.ChangeFeed;
import io.revmirror.client.Client;
import io.revmirror.client.FeedChange;
import io.revmirror.client.FeedCommit;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Table;
import io.revmirror.client.UnavailableException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.faults.history.Checksums;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.RowState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Consumes a change feed, and records a checksum of its commits. It stores its position in a file,
 * from which the worker's next process resumes.
 */
final class FeedRecorder implements Runnable {
  private static final int COMMITS_PER_EVENT = 50;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final Client client;
  private final Schema schema;
  private final List<String> keyspaces;
  private final Path positionFile;
  private final HistoryFile history;
  private volatile long storedRevision;

  /** {@code keyspaces} are relative to the table. */
  FeedRecorder(
      Client client,
      Schema schema,
      List<String> keyspaces,
      Path positionFile,
      HistoryFile history) {
    this.client = client;
    this.schema = schema;
    this.keyspaces = keyspaces;
    this.positionFile = positionFile;
    this.history = history;
  }

  /** Throws {@code CLOSED} when the client closes. */
  @Override
  public void run() {
    try {
      while (true) {
        consumeFeed();
        Thread.sleep(POLL_TIMEOUT);
      }
    } catch (IOException | InterruptedException e) {
      history.appendDefect(e);
    }
  }

  /** Has no timeout, because the parent process enforces one. */
  void waitForRevision(long revision) {
    while (storedRevision < revision) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(10));
    }
  }

  /** After an announced gap, the next call starts at the current revision. */
  private void consumeFeed() throws IOException, InterruptedException {
    FeedOptions options =
        FeedOptions.DEFAULT.withKeyspaces(
            keyspaces.stream()
                .filter(name -> !name.isEmpty())
                .map(schema::getKeyspacePrefix)
                .toArray(String[]::new));
    if (Files.exists(positionFile)) {
      options = options.withStartAfter(FeedPosition.parse(Files.readString(positionFile)));
    }
    try (ChangeFeed feed = client.subscribe(options)) {
      long revision = options.getStartRevision().orElse(feed.getPosition().revision());
      while (true) {
        revision = recordCommits(feed, revision);
        storedRevision = revision;
      }
    } catch (UnavailableException e) {
      history.appendFailure("FEED", e.getCode().name());
    } catch (RejectedException e) {
      if (e.getCode() != ErrorCode.COMPACTED) {
        throw e;
      }
      history.appendFailure("FEED", e.getCode().name());
      Files.deleteIfExists(positionFile);
    }
  }

  /** Returns the revision of the stored position. */
  private long recordCommits(ChangeFeed feed, long afterRevision)
      throws IOException, InterruptedException {
    long checksum = 0;
    for (int count = 0; count < COMMITS_PER_EVENT; count++) {
      Optional<FeedCommit> commit = feed.pollCommit(POLL_TIMEOUT);
      if (commit.isEmpty()) {
        break;
      }
      checksum = chainCommit(checksum, commit.get());
    }
    FeedPosition position = feed.getPosition();
    if (position.revision() != afterRevision) {
      history.appendEvent(
          new Event.FeedCommits(
              history.getProcess(), afterRevision, position.revision(), checksum));
    }
    Path temporaryFile = positionFile.resolveSibling(positionFile.getFileName() + ".new");
    Files.move(
        Files.writeString(temporaryFile, position.toString()),
        positionFile,
        StandardCopyOption.ATOMIC_MOVE);
    return position.revision();
  }

  private long chainCommit(long checksum, FeedCommit commit) {
    List<RowState> changes = new ArrayList<>();
    List<RowState> previousRows = new ArrayList<>();
    for (String keyspace : keyspaces) {
      for (FeedChange<String> change :
          commit.getChanges(Table.ofStrings(schema.getKeyspacePrefix(keyspace)))) {
        String key = keyspace + change.getKey();
        changes.add(Schema.toChangedRow(key, change.getRow(), commit.getRevision()));
        change.getPreviousRow().ifPresent(row -> previousRows.add(Schema.toRowState(key, row)));
      }
    }
    return changes.isEmpty()
        ? checksum
        : Checksums.chainValue(checksum, Checksums.hashCommit(changes, previousRows));
  }
}
