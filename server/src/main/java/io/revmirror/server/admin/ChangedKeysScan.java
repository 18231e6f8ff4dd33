package io.revmirror.server.admin;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.admin.ChangedKeys;
import io.revmirror.protocol.admin.ChangedKeysRequest;
import io.revmirror.server.stream.History;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Answers one {@link ChangedKeysRequest} from the log. */
final class ChangedKeysScan {
  /** A reply ends with the commit that reaches this size. */
  private static final int MAX_KEY_BYTES = 1 << 20;

  private final ChangedKeysRequest request;
  private final SortedSet<byte[]> keys = new TreeSet<>(Keys.ORDER);
  private long keyBytes;
  private long throughRevision;

  private ChangedKeysScan(ChangedKeysRequest request) {
    this.request = request;
    throughRevision = request.throughRevision();
  }

  static CompletableFuture<ChangedKeys> listKeys(History history, ChangedKeysRequest request) {
    ChangedKeysScan scan = new ChangedKeysScan(request);
    return history
        .scanLog(request.afterRevision() + 1, scan::visitBatch)
        .thenApply(_ -> new ChangedKeys(List.copyOf(scan.keys), scan.throughRevision));
  }

  private boolean visitBatch(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit() && cursor.getRevision() <= throughRevision) {
      while (cursor.getRevision() > request.afterRevision() && cursor.nextChange()) {
        if (cursor.isRowChange() && keys.add(cursor.copyKey())) {
          keyBytes += cursor.getKeyLength();
        }
      }
      if (keyBytes >= MAX_KEY_BYTES) {
        throughRevision = cursor.getRevision();
      }
    }
    return batch.getRevision() < throughRevision;
  }
}
