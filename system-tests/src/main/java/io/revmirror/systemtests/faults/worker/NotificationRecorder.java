package io.revmirror.systemtests.faults.worker;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.Table;
import io.revmirror.systemtests.faults.history.Checksums;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.RowState;
import java.util.List;

/** Records a checksum of the commits that a listener receives. Used by one thread at a time. */
final class NotificationRecorder {
  private static final int COMMITS_PER_EVENT = 50;

  private final HistoryFile history;
  private long afterRevision;
  private long lastRevision;
  private long checksum;
  private int commitCount;

  NotificationRecorder(HistoryFile history) {
    this.history = history;
  }

  void addCommit(long revision, List<RowState> changes) {
    if (afterRevision == 0) {
      afterRevision = revision - 1;
    }
    lastRevision = revision;
    checksum = Checksums.chainValue(checksum, Checksums.hashCommit(changes));
    if (++commitCount == COMMITS_PER_EVENT) {
      continueAfter(revision);
    }
  }

  /** Records the commits so far. The next one must be the first after {@code revision}. */
  void continueAfter(long revision) {
    if (commitCount > 0) {
      history.appendEvent(
          new Event.Notifications(history.getProcess(), afterRevision, lastRevision, checksum));
    }
    afterRevision = revision;
    checksum = 0;
    commitCount = 0;
  }

  ChangeListener createListener(Table<String> table) {
    return new ChangeListener() {
      @Override
      public void onCommit(CommitEvent event) {
        List<RowState> changes =
            event.getChanges(table).stream()
                .map(
                    change ->
                        change
                            .row()
                            .map(Schema::toRowState)
                            .orElseGet(
                                () -> RowState.ofTombstone(change.key(), event.getRevision())))
                .toList();
        if (!changes.isEmpty()) {
          addCommit(event.getRevision(), changes);
        }
      }

      @Override
      public void onReload(long revision) {
        continueAfter(revision);
      }
    };
  }
}
