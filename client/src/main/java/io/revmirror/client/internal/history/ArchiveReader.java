package io.revmirror.client.internal.history;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.snapshot.ChunkDescriptor;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** Reads the files that one version of the catalog names. Thread-safe. */
public record ArchiveReader(Disk disk, Path directory, Catalog catalog) {
  public static ArchiveReader open(Disk disk, Path directory) throws IOException {
    Catalog catalog = CatalogFile.readCatalog(disk, directory).checkFiles(disk, directory);
    if (catalog.snapshots().isEmpty()) {
      throw Failures.fromCode(
          ErrorCode.NOT_READY, directory + " does not have its first snapshot yet");
    }
    return new ArchiveReader(disk, directory, catalog);
  }

  /** Returns the revision before the first commit that {@code selection} can include. */
  public long getBaseRevision(ChangeSelection selection) {
    long firstRevision = selection.getFirstRevision().orElse(catalog.getFirstRevision() + 1);
    return Math.max(Engine.INITIAL_REVISION, firstRevision - 1);
  }

  /**
   * Returns the newest snapshot that leads to {@code revision}, preferably one that is not lost.
   */
  public SnapshotEntry findSnapshot(long revision) {
    catalog.requireRevisions(revision, revision);
    List<SnapshotEntry> snapshots = catalog.listSnapshotsFor(revision);
    return snapshots.stream().filter(catalog::isIntact).findFirst().orElse(snapshots.getFirst());
  }

  public void forEachRow(SnapshotEntry snapshot, Consumer<RowSlice> action) throws IOException {
    try (SnapshotFile file = openSnapshot(snapshot)) {
      List<ChunkDescriptor> chunks = file.getManifest().chunks();
      for (int index = 0; index < chunks.size(); index++) {
        chunks.get(index).forEachRow(file.readChunk(index), action);
      }
    } catch (MalformedDataException e) {
      throw createDamageFailure(snapshot, e);
    }
  }

  /** Visits in order the batches with a commit after {@code baseRevision} up to the last one. */
  public void forEachBatch(long baseRevision, long lastRevision, Consumer<ChangeBatch> action)
      throws IOException {
    for (Segment segment : selectSegments(baseRevision, lastRevision)) {
      readSegment(
          segment,
          lastRevision,
          (batch, _) -> {
            if (batch.getRevision() > baseRevision && batch.getBaseRevision() < lastRevision) {
              action.accept(batch);
            }
          });
    }
  }

  /** Reads the segments in parallel, and returns the accumulator of each in revision order. */
  public <T> List<T> scanChanges(
      ChangeSelection selection, Supplier<T> accumulatorFactory, BiConsumer<T, ChangeCursor> action)
      throws IOException {
    long lastRevision = selection.getLastRevision().orElse(catalog.getLastRevision());
    List<Segment> segments = selectSegments(getBaseRevision(selection), lastRevision);
    ChangeFilter filter = new ChangeFilter(selection);
    try {
      return segments.parallelStream()
          .map(
              segment -> {
                T accumulator = accumulatorFactory.get();
                scanSegment(
                    segment, lastRevision, filter, cursor -> action.accept(accumulator, cursor));
                return accumulator;
              })
          .toList();
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** Returns an engine with the state at {@code revision}. The caller closes it. */
  public Engine loadEngine(long revision) throws IOException {
    catalog.requireRevisions(revision, revision);
    RevmirrorException firstFailure = null;
    for (SnapshotEntry snapshot : catalog.listSnapshotsFor(revision)) {
      Engine engine;
      try {
        engine = loadSnapshot(snapshot);
      } catch (RevmirrorException e) {
        firstFailure = requireNonNullElse(firstFailure, e);
        continue;
      }
      return replayBatches(engine, revision);
    }
    throw requireNonNull(firstFailure);
  }

  /** See {@link TimeSearch}. */
  public long findRevisionAt(Instant time) throws IOException {
    return new TimeSearch(this, time).findRevision();
  }

  void readSegment(Segment segment, long requiredRevision, ObjLongConsumer<ChangeBatch> action)
      throws IOException {
    BlockCodec.readBatches(disk, directory, segment, requiredRevision, action);
  }

  private Engine loadSnapshot(SnapshotEntry snapshot) throws IOException {
    try (SnapshotFile file = openSnapshot(snapshot)) {
      return Futures.joinFuture(
          file.loadEngine(ForkJoinPool.commonPool(), ForkJoinPool.getCommonPoolParallelism()));
    } catch (MalformedDataException e) {
      throw createDamageFailure(snapshot, e);
    }
  }

  private Engine replayBatches(Engine engine, long revision) throws IOException {
    try {
      forEachBatch(
          engine.getRevision(),
          revision,
          batch -> {
            engine.apply(batch.getRevision() > revision ? batch.truncateTo(revision) : batch);
            engine.publish();
          });
      return engine;
    } catch (IOException | RuntimeException e) {
      engine.close();
      throw e;
    }
  }

  private void scanSegment(
      Segment segment, long lastRevision, ChangeFilter filter, Consumer<ChangeCursor> action) {
    try {
      readSegment(
          segment,
          lastRevision,
          (batch, _) -> {
            ChangeCursor cursor = batch.openCursor();
            while (cursor.nextCommit()) {
              while (cursor.nextChange()) {
                if (filter.matchesChange(cursor)) {
                  action.accept(cursor);
                }
              }
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Segment> selectSegments(long baseRevision, long lastRevision) {
    catalog.requireRevisions(baseRevision, lastRevision);
    return catalog.segments().stream()
        .filter(
            segment ->
                Math.min(segment.lastRevision(), lastRevision)
                    > Math.max(segment.baseRevision(), baseRevision))
        .toList();
  }

  private SnapshotFile openSnapshot(SnapshotEntry snapshot) throws IOException {
    SnapshotFile file;
    try {
      file = SnapshotFile.open(disk, directory.resolve(snapshot.getFileName()));
    } catch (NoSuchFileException e) {
      throw new MalformedDataException("it is missing", e);
    }
    SnapshotManifest manifest = file.getManifest();
    if (manifest.revision() != snapshot.revision()
        || !manifest.clusterId().equals(catalog.clusterId())) {
      file.close();
      throw new MalformedDataException(
          "it is a " + manifest + " of cluster " + manifest.clusterId());
    }
    return file;
  }

  private RevmirrorException createDamageFailure(
      SnapshotEntry snapshot, MalformedDataException cause) {
    return Catalog.createDamageFailure(
        directory.resolve(snapshot.getFileName()), cause.getMessage());
  }
}
