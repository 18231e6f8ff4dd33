package io.revmirror.systemtests.faults.worker;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.RowChange;
import io.revmirror.client.Table;
import io.revmirror.systemtests.faults.history.Checksums;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.RowState;
import java.util.ArrayList;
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

  /** Returns a listener to the rows under {@code keyspaces}, which are relative to the table. */
  ChangeListener createListener(Schema schema, List<String> keyspaces) {
    return new ChangeListener() {
      @Override
      public void onCommit(CommitEvent event) {
        List<RowState> changes = new ArrayList<>();
        for (String keyspace : keyspaces) {
          for (RowChange<String> change :
              event.getChanges(Table.ofStrings(schema.getKeyspacePrefix(keyspace)))) {
            changes.add(
                Schema.toChangedRow(keyspace + change.key(), change.row(), event.getRevision()));
          }
        }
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
