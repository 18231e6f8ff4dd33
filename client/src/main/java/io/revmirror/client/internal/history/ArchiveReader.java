package io.revmirror.client.internal.history;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.snapshot.ChunkDescriptor;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads the files that one version of the catalog names. Thread-safe. */
public record ArchiveReader(Disk disk, Path directory, Catalog catalog) {
  public static ArchiveReader open(Disk disk, Path directory) throws IOException {
    Catalog catalog = Catalog.readFile(disk, directory);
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

  /** Returns the newest snapshot up to {@code revision}, which the backup must hold. */
  public SnapshotEntry findSnapshot(long revision) {
    catalog.requireRevisions(revision, revision);
    return catalog.snapshots().reversed().stream()
        .filter(snapshot -> snapshot.revision() <= revision)
        .findFirst()
        .orElseThrow();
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
      BlockCodec.readBatches(
          disk,
          directory,
          segment,
          batch -> {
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
    List<Segment> segments =
        selectSegments(
            getBaseRevision(selection),
            selection.getLastRevision().orElse(catalog.getLastRevision()));
    ChangeFilter filter = new ChangeFilter(selection);
    try {
      return segments.parallelStream()
          .map(
              segment -> {
                T accumulator = accumulatorFactory.get();
                scanSegment(segment, filter, cursor -> action.accept(accumulator, cursor));
                return accumulator;
              })
          .toList();
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  /** Returns an engine with the state at {@code revision}. The caller closes it. */
  public Engine loadEngine(long revision) throws IOException {
    SnapshotEntry snapshot = findSnapshot(revision);
    Engine engine;
    try (SnapshotFile file = openSnapshot(snapshot)) {
      engine =
          Futures.joinFuture(
              file.loadEngine(ForkJoinPool.commonPool(), ForkJoinPool.getCommonPoolParallelism()));
    } catch (MalformedDataException e) {
      throw createDamageFailure(snapshot, e);
    }
    try {
      forEachBatch(
          snapshot.revision(),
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

  /** Returns the revision before the first commit whose time is after {@code time}. */
  public long findRevisionAt(Instant time) throws IOException {
    for (Segment segment : catalog.segments()) {
      if (Instant.ofEpochMilli(segment.maxTimeMillis()).isAfter(time)) {
        TimeSearch search = new TimeSearch(time);
        // The batch before the result may end the previous segment.
        int index = catalog.segments().indexOf(segment);
        for (Segment searched : catalog.segments().subList(Math.max(0, index - 1), index + 1)) {
          BlockCodec.readBatches(disk, directory, searched, search);
        }
        return requireCommittedBy(search.resultRevision, search.lastEarlierRevision, time);
      }
    }
    Instant confirmedTime = Instant.ofEpochMilli(catalog.confirmedTimeMillis());
    if (time.isAfter(confirmedTime)) {
      throw Failures.fromCode(
          ErrorCode.FUTURE_REVISION,
          "the backup is complete only up to " + confirmedTime + ", not " + time);
    }
    long lastTimedRevision =
        catalog.segments().stream()
            .filter(segment -> segment.maxTimeMillis() != 0)
            .mapToLong(Segment::lastRevision)
            .max()
            .orElse(0);
    return requireCommittedBy(catalog.getLastRevision(), lastTimedRevision, time);
  }

  /** Returns {@code revision} if its own time, or that of its snapshot, is up to {@code time}. */
  private long requireCommittedBy(long revision, long lastEarlierRevision, Instant time) {
    boolean hasEarlierSnapshot =
        catalog.snapshots().stream()
            .anyMatch(
                snapshot ->
                    snapshot.revision() == revision
                        && !Instant.ofEpochMilli(snapshot.timeMillis()).isAfter(time));
    if (revision < catalog.getFirstRevision()
        || (revision != lastEarlierRevision && !hasEarlierSnapshot)) {
      throw Failures.fromCode(
          ErrorCode.COMPACTED,
          "%s is before the backup's start at %s, in a gap, or among commits that have no time"
              .formatted(time, Instant.ofEpochMilli(catalog.snapshots().getFirst().timeMillis())));
    }
    return revision;
  }

  private void scanSegment(Segment segment, ChangeFilter filter, Consumer<ChangeCursor> action) {
    try {
      BlockCodec.readBatches(
          disk,
          directory,
          segment,
          batch -> {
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
                segment.lastRevision() > baseRevision && segment.baseRevision() < lastRevision)
        .toList();
  }

  private SnapshotFile openSnapshot(SnapshotEntry snapshot) throws IOException {
    SnapshotFile file = SnapshotFile.open(disk, directory.resolve(snapshot.getFileName()));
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

  private static final class TimeSearch implements Consumer<ChangeBatch> {
    private final Instant time;
    private long lastEarlierRevision;
    private long resultRevision;

    TimeSearch(Instant time) {
      this.time = time;
    }

    @Override
    public void accept(ChangeBatch batch) {
      OptionalLong timeMillis = OriginSection.readTimeMillis(batch);
      if (resultRevision != 0 || timeMillis.isEmpty()) {
        return;
      }
      if (Instant.ofEpochMilli(timeMillis.getAsLong()).isAfter(time)) {
        resultRevision = batch.getBaseRevision();
      } else {
        lastEarlierRevision = batch.getRevision();
      }
    }
  }
}
