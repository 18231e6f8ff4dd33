package io.revmirror.server.batch;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.state.EtcdDeletionSet;
import io.revmirror.server.state.SessionChange;
import io.revmirror.server.validation.ChangeSet;
import java.util.ArrayList;
import java.util.List;

/** One log entry from its first content until it is applied, with the replies that wait for it. */
final class PendingBatch {
  private final ChangeBatchBuilder builder;
  private final List<SessionChange> sessionChanges = new ArrayList<>();
  private final List<BatchWaiter> waiters = new ArrayList<>();
  private final EtcdDeletionSet trailingDeletions = new EtcdDeletionSet();
  private BatchMark mark = BatchMark.NONE;
  private long compactRevision;
  private boolean changesCatalog;

  PendingBatch(long baseRevision, long baseHistoryHash, ByteWriter writer) {
    builder = new ChangeBatchBuilder(baseRevision, baseHistoryHash, writer);
  }

  void addCommit(
      TransactionId transactionId, List<EtcdDeletion> precedingDeletions, ChangeSet changes) {
    builder.beginCommit(transactionId);
    precedingDeletions.forEach(builder::addEtcdDeletion);
    trailingDeletions.removeAll();
    changes.writeTo(builder);
    changesCatalog |= changes.changesCatalog();
    builder.endCommit();
  }

  void addEtcdDeletion(EtcdDeletion deletion) {
    trailingDeletions.addDeletion(deletion);
  }

  void addSessionChange(SessionChange change) {
    sessionChanges.add(change);
  }

  void addWaiter(BatchWaiter waiter) {
    waiters.add(waiter);
  }

  void raiseMark(BatchMark requested) {
    if (requested.compareTo(mark) > 0) {
      mark = requested;
    }
  }

  void setCompactRevision(long compactRevision) {
    this.compactRevision = compactRevision;
  }

  BatchMark getMark() {
    return mark;
  }

  boolean changesCatalog() {
    return changesCatalog;
  }

  long getRevision() {
    return builder.getRevision();
  }

  List<BatchWaiter> getWaiters() {
    return waiters;
  }

  boolean isEmpty() {
    return waiters.isEmpty() && sessionChanges.isEmpty() && builder.getCommitCount() == 0;
  }

  /** Returns the encoded commits plus a nominal size for each session change and waiter. */
  int estimateBytes() {
    return builder.getSizeBytes() + 16 * (sessionChanges.size() + waiters.size());
  }

  ChangeBatch build(long clockMillis, byte[] originSection) {
    return builder.build(
        new BatchMetadata(
                clockMillis,
                mark,
                compactRevision,
                sessionChanges,
                null,
                trailingDeletions.listDeletions())
            .encode(originSection));
  }
}
