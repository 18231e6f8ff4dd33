package io.revmirror.systemtests.simulation.workload;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.RowChange;
import io.revmirror.client.Table;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Notification;
import io.revmirror.systemtests.simulation.model.Item;
import io.revmirror.systemtests.simulation.model.RowImage;
import io.revmirror.testkit.SimulationLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Records the notifications of one mirror. */
final class RecordingListener implements ChangeListener {
  private final List<Notification> notifications = new ArrayList<>();

  private final List<String> itemPrefixes;

  /** Creates the listener of a full mirror. */
  RecordingListener(ClientHistory history) {
    itemPrefixes = List.of(Item.KEY_PREFIX);
    history.notificationsByListener.add(notifications);
  }

  RecordingListener(ClientHistory history, List<String> keyspaces) {
    itemPrefixes = keyspaces.stream().filter(prefix -> prefix.startsWith(Item.KEY_PREFIX)).toList();
    history.scopedListeners.add(new ClientHistory.ScopedListener(keyspaces, notifications));
  }

  @Override
  public void onCommit(CommitEvent event) {
    Map<String, Optional<RowImage>> changes = new TreeMap<>();
    for (String prefix : itemPrefixes) {
      for (RowChange<String> change : event.getChanges(Table.ofStrings(prefix))) {
        String key = prefix.substring(Item.KEY_PREFIX.length()) + change.key();
        changes.put(key, change.row().map(row -> Schema.toImage(key, row)));
      }
    }
    notifications.add(new Notification(event.getRevision(), changes));
  }

  @Override
  public void onReload(long revision) {
    SimulationLog.recordEvent(notifications.isEmpty() ? "mirror load" : "mirror reload", revision);
    notifications.add(new Notification(revision, null));
  }
}
