package io.revmirror.systemtests.faults.worker;

import io.etcd.jetcd.Watch;
import io.etcd.jetcd.common.exception.CompactedException;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.watch.WatchResponse;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.RowState;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records a watch on the whole namespace. Thread-safe. After an error it starts a new watch at the
 * next revision, so that the record depends on the server and not on jetcd's own resumption.
 */
final class EtcdWatch {
  private final Watch client;
  private final EtcdNamespace namespace;
  private final HistoryFile history;
  private final NotificationRecorder recorder;
  private Watch.@Nullable Watcher watcher;
  private AtomicBoolean hasEnded = new AtomicBoolean(true);
  private long nextRevision;

  EtcdWatch(Watch client, EtcdNamespace namespace, HistoryFile history) {
    this.client = client;
    this.namespace = namespace;
    this.history = history;
    recorder = new NotificationRecorder(history);
  }

  /** jetcd calls listeners under its own locks, so they must not take the lock of this object. */
  synchronized void startUnlessRunning() {
    if (!hasEnded.get()) {
      return;
    }
    if (watcher != null) {
      watcher.close();
    }
    AtomicBoolean hasNewWatchEnded = new AtomicBoolean();
    hasEnded = hasNewWatchEnded;
    watcher =
        client.watch(
            namespace.encodeKey(""),
            WatchOption.builder().isPrefix(true).withRevision(nextRevision).build(),
            Watch.listener(
                response -> recordResponse(hasNewWatchEnded, response),
                failure -> recordFailure(hasNewWatchEnded, failure)));
  }

  private void recordResponse(AtomicBoolean hasWatchEnded, WatchResponse response) {
    synchronized (recorder) {
      if (hasWatchEnded.get()) {
        return;
      }
      response.getEvents().stream()
          .map(event -> namespace.decodeRow(event.getKeyValue()))
          .collect(
              Collectors.groupingBy(RowState::modRevision, LinkedHashMap::new, Collectors.toList()))
          .forEach(
              (revision, changes) -> {
                recorder.addCommit(revision, changes);
                nextRevision = revision + 1;
              });
    }
  }

  private void recordFailure(AtomicBoolean hasWatchEnded, Throwable failure) {
    history.appendFailure("ETCD_WATCH", failure.getClass().getSimpleName());
    synchronized (recorder) {
      if (!hasWatchEnded.get() && failure instanceof CompactedException) {
        nextRevision = 0;
        recorder.continueAfter(0);
      }
      hasWatchEnded.set(true);
    }
  }
}
