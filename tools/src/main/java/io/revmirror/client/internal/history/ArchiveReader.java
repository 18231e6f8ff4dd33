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
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.snapshot.ChunkDescriptor;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.snapshot.BackupAttachment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** Reads the files that one version of the catalog names. Thread-safe. */
public record ArchiveReader(Disk disk, Path directory, Catalog catalog) {
  /** Reads a snapshot, and throws a {@link RevmirrorException} if it is damaged. */
  @FunctionalInterface
  public interface SnapshotFunction<T> {
    T apply(SnapshotEntry snapshot) throws IOException;
  }

  /** The content of one revision. */
  public record State(Engine engine, LeaseTable leases) {}

  public static ArchiveReader open(Disk disk, Path directory) throws IOException {
    Catalog catalog =
        BackupDirectory.list(disk, directory).readCatalog().checkFiles(disk, directory);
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
   * Returns the result of {@code loader} for the newest readable, undamaged snapshot that leads to
   * {@code revision}.
   */
  public <T> T readSnapshotFor(long revision, SnapshotFunction<T> loader) throws IOException {
    catalog.requireRevisions(revision, revision);
    return readFirstIntactSnapshot(catalog.listSnapshotsFor(revision), loader);
  }

  /** Returns the revisions that vouches had skipped at the readable end of the backup. */
  public List<SkippedRange> readSkippedRanges() throws IOException {
    return readFirstIntactSnapshot(catalog.snapshots().reversed(), this::collectSkippedRanges);
  }

  private List<SkippedRange> collectSkippedRanges(SnapshotEntry snapshot) throws IOException {
    List<SkippedRange> ranges = new ArrayList<>();
    try (SnapshotFile file = openSnapshot(snapshot)) {
      ranges.addAll(BackupAttachment.decode(file.getManifest()).skippedRanges());
    } catch (MalformedDataException e) {
      throw createDamageFailure(snapshot, e);
    }
    forEachReadableBatch(
        snapshot.revision(),
        batch -> {
          if (batch.skipsRevisions()) {
            ranges.add(SkippedRange.fromBatch(batch));
          }
        });
    return ranges;
  }

  private static <T> T readFirstIntactSnapshot(
      List<SnapshotEntry> snapshots, SnapshotFunction<T> loader) throws IOException {
    Exception firstFailure = null;
    for (SnapshotEntry snapshot : snapshots) {
      try {
        return loader.apply(snapshot);
      } catch (IOException | UncheckedIOException | RevmirrorException e) {
        firstFailure = requireNonNullElse(firstFailure, e);
      }
    }
    if (firstFailure instanceof IOException readFailure) {
      throw readFailure;
    }
    throw (RuntimeException) requireNonNull(firstFailure);
  }

  /** Verifies every chunk, and returns the manifest. */
  public SnapshotManifest forEachRow(SnapshotEntry snapshot, Consumer<RowSlice> action)
      throws IOException {
    try (SnapshotFile file = openSnapshot(snapshot)) {
      List<ChunkDescriptor> chunks = file.getManifest().chunks();
      for (int index = 0; index < chunks.size(); index++) {
        chunks.get(index).forEachRow(file.readChunk(index), action);
      }
      return file.getManifest();
    } catch (MalformedDataException e) {
      throw createDamageFailure(snapshot, e);
    }
  }

  public static LeaseTable decodeLeases(SnapshotManifest manifest) {
    return new LeaseTable(BackupAttachment.decode(manifest).leaseTable(), manifest.revision());
  }

  /** Visits the batches after {@code baseRevision}, up to the first gap or unusable block. */
  public void forEachReadableBatch(long baseRevision, Consumer<ChangeBatch> action) {
    try {
      forEachBatch(baseRevision, catalog.findContiguousEnd(baseRevision), action);
    } catch (IOException _) {
      // An unreadable file ends the visit like a damaged one.
    } catch (RevmirrorException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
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

  /** Returns the state at {@code revision}. The caller closes its engine. */
  public State loadState(long revision) throws IOException {
    return replayBatches(readSnapshotFor(revision, this::loadSnapshot), revision);
  }

  /** See {@link TimeSearch}. */
  public long findRevisionAt(Instant time) throws IOException {
    return new TimeSearch(this, time).findRevision();
  }

  void readSegment(Segment segment, long requiredRevision, ObjLongConsumer<ChangeBatch> action)
      throws IOException {
    BlockCodec.readBatches(disk, directory, segment, requiredRevision, action);
  }

  /** Reads the whole of the listed file {@code fileName}, and returns whether it is undamaged. */
  boolean verifyFile(String fileName) {
    try {
      for (SnapshotEntry snapshot : catalog.snapshots()) {
        if (snapshot.getFileName().equals(fileName)) {
          forEachRow(snapshot, _ -> {});
        }
      }
      for (Segment segment : catalog.segments()) {
        if (segment.getFileName().equals(fileName)) {
          readSegment(segment, segment.lastRevision(), (_, _) -> {});
        }
      }
      return true;
    } catch (IOException | RevmirrorException _) {
      return false;
    }
  }

  /** Returns whether a saved, readable batch shows that {@code snapshot} is of another history. */
  boolean contradictsSnapshot(SnapshotManifest snapshot) {
    long revision = snapshot.revision();
    if (revision == catalog.getLastRevision()) {
      return catalog.segments().getLast().historyHash() != snapshot.historyHash();
    }
    if (revision < catalog.snapshots().getLast().revision()) {
      return true;
    }
    AtomicBoolean hasMismatch = new AtomicBoolean();
    try {
      forEachBatch(
          revision,
          revision + 1,
          batch ->
              hasMismatch.set(
                  batch.getBaseRevision() != revision
                      || batch.getBaseHistoryHash() != snapshot.historyHash()));
    } catch (IOException | RevmirrorException _) {
      // The snapshot may have been requested to substitute for this lost segment.
    }
    return hasMismatch.get();
  }

  private State loadSnapshot(SnapshotEntry snapshot) throws IOException {
    try (SnapshotFile file = openSnapshot(snapshot)) {
      LeaseTable leases = decodeLeases(file.getManifest());
      return new State(
          Futures.joinFuture(
              file.loadEngine(ForkJoinPool.commonPool(), ForkJoinPool.getCommonPoolParallelism())),
          leases);
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException readFailure) {
        throw readFailure;
      }
      throw e;
    } catch (MalformedDataException e) {
      throw createDamageFailure(snapshot, e);
    }
  }

  private State replayBatches(State state, long revision) throws IOException {
    Engine engine = state.engine();
    try {
      forEachBatch(
          engine.getRevision(),
          revision,
          batch -> {
            if (revision < batch.getFirstRevision()) {
              throw Failures.fromCode(
                  ErrorCode.COMPACTED,
                  "a vouch skipped revision %d; revision %d follows %d"
                      .formatted(revision, batch.getFirstRevision(), batch.getBaseRevision()));
            }
            ChangeBatch replayed =
                batch.getRevision() > revision ? batch.truncateTo(revision) : batch;
            engine.apply(replayed);
            engine.publish();
            for (ChangeCursor cursor = replayed.openCursor(); cursor.nextCommit(); ) {
              state.leases().applyCommit(cursor);
            }
          });
      return state;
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

  List<Segment> selectSegments(long baseRevision, long lastRevision) {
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
    if (manifest.revision() != snapshot.revision() || !catalog.hasClusterId(manifest.clusterId())) {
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
