package io.revmirror.systemtests.faults.inject;

import io.revmirror.client.ChangeFeed;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.Selection;
import io.revmirror.systemtests.faults.testbed.Fleet;
import io.revmirror.systemtests.faults.testbed.Progress;
import io.revmirror.systemtests.faults.testbed.RestoredStore;
import io.revmirror.systemtests.faults.worker.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Takes a backup under load, restores it as a new cluster and records what that contains. */
final class BackupRecorder {
  private BackupRecorder() {}

  static void backUpAndRestore(FaultContext fault) throws IOException {
    Fleet fleet = fault.fleet();
    String name = "restored-" + Long.toHexString(fault.random().nextLong());
    Path backupFile = fleet.getSettings().directory().resolve(name + ".snapshot");
    FeedPosition positionBeforeBackup = readFeedPosition(fleet);
    long startNanos = System.nanoTime();
    long revision =
        fault
            .cluster()
            .runAdminOperation("a backup", (admin, timeout) -> admin.backup(backupFile, timeout))
            .revision();
    long endNanos = System.nanoTime();
    try (RestoredStore store = new RestoredStore(name, fleet.getSettings());
        StoreClient client = store.startFrom(backupFile)) {
      ReadResult<List<Observation>> content =
          Progress.retryOperation("the content of " + name, () -> readEverything(client, fleet));
      fault.recordEvent(
          new Event.Backup(
              fleet.getInspector().getHistory().getProcess(),
              startNanos,
              endNanos,
              revision,
              content.revision(),
              content.value()));
      for (FeedPosition position : List.of(positionBeforeBackup, readFeedPosition(fleet))) {
        String answer =
            Progress.retryOperation("a feed of " + name, () -> resumeFeed(client, position));
        fault.recordEvent(new Event.RestoredFeed(position.toString(), answer));
      }
    }
  }

  private static FeedPosition readFeedPosition(Fleet fleet) {
    return Progress.retryOperation(
        "the position of a new feed",
        () -> {
          try (ChangeFeed feed =
              fleet
                  .getInspector()
                  .getClient()
                  .subscribe(FeedOptions.DEFAULT.withPreviousRows(false))) {
            return feed.getPosition();
          }
        });
  }

  private static String resumeFeed(StoreClient client, FeedPosition position)
      throws InterruptedException {
    try (ChangeFeed feed = client.subscribe(FeedOptions.DEFAULT.withStartAfter(position))) {
      var _ = feed.pollCommit(Duration.ofSeconds(10));
      return "ACCEPTED";
    } catch (RejectedException e) {
      return e.getCode().name();
    }
  }

  /** Fails with {@code INDEX_NOT_READY} until a build that the backup interrupted has ended. */
  private static ReadResult<List<Observation>> readEverything(StoreClient client, Fleet fleet) {
    Schema schema = fleet.getSchema();
    try (Snapshot snapshot = client.pinSnapshot()) {
      List<Selection> selections = new ArrayList<>();
      if (schema.hasIndex(snapshot, Items.COLOR)) {
        selections.add(Selection.ofEntry(Items.COLOR, ""));
      }
      fleet.getPermanentFields().forEach(field -> selections.add(Selection.ofEntry(field, "")));
      selections.add(Selection.ofPrefix(""));
      return new ReadResult<>(
          selections.stream().map(selection -> schema.runSelection(snapshot, selection)).toList(),
          snapshot.getRevision());
    }
  }
}
