package io.revmirror.etcd.watch;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.call.EtcdMessages;
import java.util.EnumSet;
import java.util.Set;

/** What one watcher selects, and how far it has been served. Confined to the loop of its stream. */
final class Watcher {
  private static final int OVERHEAD_BYTES = 320;

  private final long id;
  private final KeyRange range;
  private final Set<ChangeType> types = EnumSet.noneOf(ChangeType.class);
  private final boolean includesPreviousRows;
  private final boolean allowsFragments;
  private final boolean notifiesProgress;
  private final int retainedBytes;
  private long deliveredRevision;

  Watcher(long id, long startRevision, WatchCreateRequest request) {
    this.id = id;
    range = EtcdMessages.toKeyRange(request.getKey(), request.getRangeEnd());
    if (!request.getFiltersList().contains(WatchCreateRequest.FilterType.NOPUT)) {
      types.add(ChangeType.PUT_ROW);
    }
    if (!request.getFiltersList().contains(WatchCreateRequest.FilterType.NODELETE)) {
      types.add(ChangeType.DELETE_ROW);
    }
    includesPreviousRows = request.getPrevKv();
    allowsFragments = request.getFragment();
    notifiesProgress = request.getProgressNotify();
    retainedBytes = estimateBytes(request);
    deliveredRevision = Math.max(startRevision, Engine.INITIAL_REVISION + 1) - 1;
  }

  /** Returns the memory of a watcher. The range of a single key holds that key twice. */
  static int estimateBytes(WatchCreateRequest request) {
    return OVERHEAD_BYTES + 2 * request.getKey().size() + request.getRangeEnd().size();
  }

  long getId() {
    return id;
  }

  KeyRange getRange() {
    return range;
  }

  int getRetainedBytes() {
    return retainedBytes;
  }

  boolean notifiesProgress() {
    return notifiesProgress;
  }

  /**
   * Returns a revision through which all events are sent. It precedes the start revision at first.
   * Batches that do not match leave it unchanged, so that of the group may be higher.
   */
  long getDeliveredRevision() {
    return deliveredRevision;
  }

  void markDelivered(long revision) {
    deliveredRevision = Math.max(deliveredRevision, revision);
  }

  /** Selects the changes that this watcher has yet to send. */
  EncodedEvents.Selection selectChanges(ChangedRows rows) {
    return new EncodedEvents.Selection(
        rows.getBatch().getRevision(),
        rows.getBatch().getHistoryHash(),
        rows.selectChanges(range, types, deliveredRevision),
        includesPreviousRows,
        allowsFragments);
  }
}
