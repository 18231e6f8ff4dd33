package io.revmirror.systemtests.regressions;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.Mirror;
import io.revmirror.systemtests.faults.testbed.Progress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Collects the revisions that a mirror passes to a listener. */
final class RevisionListener implements ChangeListener {
  private final List<Long> commitRevisions = new CopyOnWriteArrayList<>();
  private final List<Long> reloadRevisions = new CopyOnWriteArrayList<>();

  static RevisionListener addTo(Mirror mirror) {
    RevisionListener listener = new RevisionListener();
    mirror.addListener(listener);
    return listener;
  }

  @Override
  public void onCommit(CommitEvent event) {
    commitRevisions.add(event.getRevision());
  }

  @Override
  public void onReload(long revision) {
    reloadRevisions.add(revision);
  }

  List<Long> getCommitRevisions() {
    return commitRevisions;
  }

  List<Long> getReloadRevisions() {
    return reloadRevisions;
  }

  void waitForRevision(long revision) {
    Progress.waitUntil(
        "a notification of revision " + revision,
        () -> commitRevisions.contains(revision) || reloadRevisions.contains(revision));
  }
}
