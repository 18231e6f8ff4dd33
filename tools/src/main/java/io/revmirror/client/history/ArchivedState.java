package io.revmirror.client.history;

import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.history.Catalog;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.snapshot.SnapshotWriter;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.snapshot.BackupAttachment;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;

/** The rows and indexes of one revision of a {@link BackupArchive}. Closing it frees its memory. */
public final class ArchivedState implements AutoCloseable {
  private final Engine engine;
  private final EngineView view;
  private final Catalog catalog;
  private final List<SkippedRange> skippedRanges;
  private final LeaseTable leases;

  ArchivedState(
      Engine engine, LeaseTable leases, Catalog catalog, List<SkippedRange> skippedRanges) {
    this.engine = engine;
    this.view = engine.openView();
    this.leases = leases;
    this.catalog = catalog;
    this.skippedRanges = skippedRanges;
  }

  /** Returns the revision of this state. */
  public long getRevision() {
    return view.getRevision();
  }

  /** Counts the rows whose raw keys start with {@code keyPrefix}. */
  public long countRows(byte[] keyPrefix) {
    return view.countRows(KeyRange.ofPrefix(keyPrefix));
  }

  /** Visits the rows whose raw keys start with {@code keyPrefix}, in key order. */
  public void forEachRow(byte[] keyPrefix, Consumer<Row<byte[]>> action) {
    view.scanRows(
        KeyRange.ofPrefix(keyPrefix),
        /* reverse= */ false,
        row -> {
          action.accept(
              new Row<>(
                  Table.RAW,
                  row.key(),
                  row.value(),
                  row.createRevision(),
                  row.modRevision(),
                  row.version()));
          return true;
        });
  }

  /**
   * Writes or replaces {@code backupFile} in the format of {@code AdminClient.backup}. It has the
   * revoked identities and the skipped revisions of the end of the backup, also for an earlier
   * revision.
   */
  public void saveSnapshot(Path backupFile) {
    Futures.joinFuture(
        SnapshotFileWriter.writeView(
            () -> SnapshotFileWriter.createUnlocked(new LocalDisk(), backupFile),
            () -> new SnapshotWriter(view),
            catalog.clusterId(),
            new BackupAttachment(catalog.revocations(), skippedRanges, leases.capture().get())
                .encode(),
            ForkJoinPool.commonPool(),
            ForkJoinPool.getCommonPoolParallelism()));
  }

  @Override
  public void close() {
    view.close();
    engine.close();
  }
}
