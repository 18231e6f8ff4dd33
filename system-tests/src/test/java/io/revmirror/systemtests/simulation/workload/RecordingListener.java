package io.revmirror.systemtests.simulation.workload;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Notification;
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

  RecordingListener(ClientHistory history) {
    history.notificationsByListener.add(notifications);
  }

  @Override
  public void onCommit(CommitEvent event) {
    Map<String, Optional<RowImage>> changes = new TreeMap<>();
    event
        .getChanges(Schema.ITEMS)
        .forEach(change -> changes.put(change.key(), change.row().map(Schema::toImage)));
    notifications.add(new Notification(event.getRevision(), changes));
  }

  @Override
  public void onReload(long revision) {
    SimulationLog.recordEvent(notifications.isEmpty() ? "mirror load" : "mirror reload", revision);
    notifications.add(new Notification(revision, null));
  }
}
