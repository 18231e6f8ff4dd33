package io.revmirror.engine.disk;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.engine.snapshot.SnapshotWriter;
import io.revmirror.engine.store.CodedSection;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link SnapshotFile} under a temporary name, and renames it once it is complete and
 * synced. Methods are thread-safe.
 */
public final class SnapshotFileWriter implements Closeable {
  /** The suffix of a file that is incomplete and may be deleted after a restart. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /** The {@code syncIntervalBytes} for a disk that holds no log. */
  public static final int LARGE_SYNC_INTERVAL_BYTES = 256 << 20;

  private final Disk disk;
  private final Path path;
  private final Path temporaryPath;
  private final DiskFile file;
  private final int syncIntervalBytes;
  private final NavigableMap<Integer, Long> chunkOffsets = new TreeMap<>();
  private long size;

  /**
   * Creates the temporary file, with a fixed name. The caller has locked the directory.
   *
   * @param syncIntervalBytes the most bytes that one sync flushes, and so the most that a
   *     concurrent sync of the log waits for
   */
  public SnapshotFileWriter(Disk disk, Path path, int syncIntervalBytes) throws IOException {
    this(disk, path, path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX), syncIntervalBytes);
  }

  private SnapshotFileWriter(Disk disk, Path path, Path temporaryPath, int syncIntervalBytes)
      throws IOException {
    this.disk = disk;
    this.path = path.toAbsolutePath();
    this.temporaryPath = temporaryPath.toAbsolutePath();
    this.syncIntervalBytes = syncIntervalBytes;
    disk.delete(this.temporaryPath);
    this.file = disk.openForWriting(this.temporaryPath);
    this.size = SnapshotFile.HEADER_BYTES;
  }

  /**
   * Creates a writer for a directory that has no lock, so that other writers may use {@code path}.
   */
  public static SnapshotFileWriter createUnlocked(Disk disk, Path path) throws IOException {
    return new SnapshotFileWriter(
        disk, path, generateTemporaryPath(path), LARGE_SYNC_INTERVAL_BYTES);
  }

  /** Returns a unique sibling of {@code path}, whose name starts with that of {@code path}. */
  public static Path generateTemporaryPath(Path path) {
    String suffix = "." + Long.toHexString(new SecureRandom().nextLong()) + TEMPORARY_SUFFIX;
    return path.resolveSibling(path.getFileName() + suffix);
  }

  /** Writes {@code view} at full speed. The caller keeps it open until the future completes. */
  public static CompletableFuture<Void> writeView(
      Disk disk, Path path, EngineView view, UUID clusterId, Executor workers, int parallelism) {
    return writeView(
        () -> createUnlocked(disk, path),
        () -> new SnapshotWriter(view),
        clusterId,
        new byte[0],
        workers,
        parallelism);
  }

  /** Writes the chunks of a new source to a new file. */
  public static CompletableFuture<Void> writeView(
      Callable<SnapshotFileWriter> writerFactory,
      Callable<SnapshotWriter> sourceFactory,
      UUID clusterId,
      byte[] attachment,
      Executor workers,
      int parallelism) {
    return DiskTasks.submitTask(workers, writerFactory)
        .thenCompose(
            writer ->
                DiskTasks.submitTask(workers, sourceFactory)
                    .thenCompose(
                        source ->
                            writer.writeChunks(source, clusterId, attachment, workers, parallelism))
                    .<Void>handleAsync(
                        (_, error) -> {
                          try (writer) {
                            if (error != null) {
                              throw new CompletionException(error.getCause());
                            }
                            return null;
                          } catch (IOException e) {
                            throw new CompletionException(e);
                          }
                        },
                        workers));
  }

  private CompletableFuture<SnapshotManifest> writeChunks(
      SnapshotWriter source, UUID clusterId, byte[] attachment, Executor workers, int parallelism) {
    return DiskTasks.repeatStep(workers, parallelism, () -> appendNextChunk(source) > 0)
        .thenCompose(
            _ ->
                DiskTasks.submitTask(
                    workers,
                    () -> {
                      SnapshotManifest manifest = source.finish(clusterId, attachment);
                      commit(manifest, source.createCodedSection());
                      return manifest;
                    }))
        .whenComplete((_, _) -> source.close());
  }

  /** Encodes and appends the next chunk of {@code source}. Returns its size, or 0 at the end. */
  public int appendNextChunk(SnapshotWriter source) throws IOException {
    SnapshotWriter.PendingChunk pendingChunk = source.nextChunk();
    if (pendingChunk == null) {
      return 0;
    }
    byte[] chunk = pendingChunk.encode();
    appendChunk(pendingChunk.getIndex(), chunk);
    return chunk.length;
  }

  /** Appends a chunk. Chunks may come in any order. */
  public synchronized void appendChunk(int chunkIndex, byte[] chunk) throws IOException {
    long chunkOffset = size;
    int writtenBytes = 0;
    while (writtenBytes < chunk.length) {
      int length =
          (int) Math.min(chunk.length - writtenBytes, syncIntervalBytes - size % syncIntervalBytes);
      file.write(size, chunk, writtenBytes, length);
      writtenBytes += length;
      size += length;
      if (size % syncIntervalBytes == 0) {
        file.sync();
      }
    }
    chunkOffsets.put(chunkIndex, chunkOffset);
  }

  /** Appends {@code manifest} and makes the file durable under its final name. */
  public void commit(SnapshotManifest manifest) throws IOException {
    commit(manifest, null);
  }

  private synchronized void commit(SnapshotManifest manifest, @Nullable CodedSection codedSection)
      throws IOException {
    if (chunkOffsets.size() != manifest.getChunkCount()) {
      throw new IllegalStateException(chunkOffsets.size() + " chunks were written for " + manifest);
    }
    ByteWriter trailer = new ByteWriter().writeBytes(manifest.encode());
    chunkOffsets.values().forEach(trailer::writeLong);
    if (codedSection != null) {
      codedSection.writeTo(trailer);
    }
    if (trailer.getSize() > SnapshotFile.MAX_TRAILER_BYTES) {
      throw new IOException(
          "the trailer of %s would have %d bytes, limit %d"
              .formatted(path, trailer.getSize(), SnapshotFile.MAX_TRAILER_BYTES));
    }
    file.write(size, trailer.writeInt(trailer.getSize()).toByteArray());
    boolean hasLeases =
        manifest.attachment().length > Integer.BYTES
            && new ByteReader(manifest.attachment()).readInt()
                == SnapshotFile.LEASE_ATTACHMENT_MAGIC;
    int version =
        hasLeases || manifest.catalog().exceedsFormatOf050()
            ? SnapshotFile.FORMAT_VERSION_WITH_EXTENDED_CATALOG
            : SnapshotFile.FORMAT_VERSION;
    file.write(
        0,
        new ByteWriter()
            .writeInt(SnapshotFile.MAGIC)
            .writeInt(codedSection != null ? SnapshotFile.FORMAT_VERSION_CODED : version)
            .toByteArray());
    file.sync();
    disk.rename(temporaryPath, path);
    disk.syncDirectory(requireNonNull(path.getParent()));
  }

  /** Closes the file, and deletes it unless it was committed. */
  @Override
  public synchronized void close() throws IOException {
    file.close();
    disk.delete(temporaryPath);
  }
}
