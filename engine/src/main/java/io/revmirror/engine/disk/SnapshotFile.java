package io.revmirror.engine.disk;

import io.revmirror.engine.Engine;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.snapshot.SnapshotLoader;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.engine.store.CodedSection;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An open snapshot file: a checkpoint, a mirror's cache or a backup. Methods are thread-safe.
 *
 * <pre>
 * file    = magic:i32 version:i32 chunk* trailer trailerBytes:i32
 * trailer = manifest:bytes chunkOffset:i64* codedSection?
 * </pre>
 *
 * <p>Chunks are stored in any order. The manifest has a checksum and holds each chunk's hash, so a
 * damaged offset is detected as a damaged chunk.
 */
public final class SnapshotFile implements Closeable {
  static final int MAGIC = 0x52564D53; // "RVMS"
  static final int FORMAT_VERSION = 1;

  /** The same layout. 0.5.0 refuses it, instead of restoring rows without their schemas. */
  static final int FORMAT_VERSION_WITH_EXTENDED_CATALOG = 2;

  /** Has coded chunks and a {@link CodedSection}. Only a mirror's cache may have it. */
  static final int FORMAT_VERSION_CODED = 3;

  static final int HEADER_BYTES = 8;

  /** Starts the attachment of a backup with etcd leases, which 0.5.0 would drop. */
  public static final int LEASE_ATTACHMENT_MAGIC = 0x52564D4C; // "RVML"

  static final int MAX_TRAILER_BYTES = 128 << 20;

  private final Path path;
  private final DiskFile file;
  private final SnapshotManifest manifest;
  private final long[] chunkOffsets;
  private final @Nullable CodedSection codedSection;

  private SnapshotFile(Path path, DiskFile file, boolean isCache) throws IOException {
    this.path = path;
    this.file = file;
    long trailerEnd = file.getSize() - Integer.BYTES;
    if (trailerEnd < HEADER_BYTES || readInt(0) != MAGIC) {
      throw new MalformedDataException("the snapshot file header is missing");
    }
    int version = readInt(Integer.BYTES);
    if (version == FORMAT_VERSION_CODED && !isCache) {
      throw new MalformedDataException("it is the cache of a mirror, which only a mirror can load");
    }
    if (version < FORMAT_VERSION || version > FORMAT_VERSION_CODED) {
      throw new MalformedDataException("format version is " + version + ", expected 1 to 3");
    }
    int trailerBytes = readInt(trailerEnd);
    if (trailerBytes < 0 || trailerBytes > Math.min(MAX_TRAILER_BYTES, trailerEnd - HEADER_BYTES)) {
      throw new MalformedDataException("trailer length " + trailerBytes + " is out of range");
    }
    long chunksEnd = trailerEnd - trailerBytes;
    ByteReader trailer = new ByteReader(file.read(chunksEnd, trailerBytes));
    manifest = SnapshotManifest.decode(trailer.readBytes());
    if (manifest.getCompressedBytes() > chunksEnd - HEADER_BYTES) {
      throw new MalformedDataException(
          "the chunks have " + manifest.getCompressedBytes() + " bytes, more than the file");
    }
    chunkOffsets = new long[manifest.getChunkCount()];
    for (int index = 0; index < chunkOffsets.length; index++) {
      long offset = trailer.readLong();
      if (offset < HEADER_BYTES
          || offset > chunksEnd - manifest.chunks().get(index).compressedBytes()) {
        throw new MalformedDataException(
            "offset " + offset + " of chunk " + index + " is out of range");
      }
      chunkOffsets[index] = offset;
    }
    codedSection = version == FORMAT_VERSION_CODED ? CodedSection.readFrom(trailer) : null;
    trailer.requireEnd();
  }

  /**
   * Opens the file and reads its manifest.
   *
   * @throws MalformedDataException if it is not a complete snapshot file
   */
  public static SnapshotFile open(Disk disk, Path path) throws IOException {
    return openFile(disk, path, false);
  }

  /** Like {@link #open}, but also accepts a coded snapshot, which is only for loading. */
  public static SnapshotFile openCache(Disk disk, Path path) throws IOException {
    return openFile(disk, path, true);
  }

  private static SnapshotFile openFile(Disk disk, Path path, boolean isCache) throws IOException {
    DiskFile file = disk.openForReading(path);
    try {
      return new SnapshotFile(path, file, isCache);
    } catch (MalformedDataException e) {
      file.close();
      throw new MalformedDataException(path + " is not a valid snapshot: " + e.getMessage(), e);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  public SnapshotManifest getManifest() {
    return manifest;
  }

  /** Returns whether this is the cache of a mirror of 0.6.0 or later. */
  public boolean isCoded() {
    return codedSection != null;
  }

  /**
   * Reads a compressed chunk.
   *
   * @throws MalformedDataException if it does not match the manifest
   */
  public byte[] readChunk(int chunkIndex) throws IOException {
    byte[] chunk =
        file.read(chunkOffsets[chunkIndex], manifest.chunks().get(chunkIndex).compressedBytes());
    if (!manifest.chunks().get(chunkIndex).matchesChunk(chunk)) {
      throw new MalformedDataException(
          "chunk " + chunkIndex + " of " + path + " does not match its hash");
    }
    return chunk;
  }

  /** Loads every chunk. The future fails with {@link MalformedDataException} if one is damaged. */
  public CompletableFuture<Engine> loadEngine(Executor workers, int parallelism) {
    return loadEngine(workers, parallelism, CompressionPolicy.NONE);
  }

  /** Like {@link #loadEngine(Executor, int)}, and compresses the values. */
  public CompletableFuture<Engine> loadEngine(
      Executor workers, int parallelism, CompressionPolicy compression) {
    return DiskTasks.submitTask(
            workers, () -> new SnapshotLoader(manifest, compression, codedSection))
        .thenCompose(
            loader -> {
              AtomicInteger nextIndex = new AtomicInteger();
              Queue<byte[]> idleBuffers = new ConcurrentLinkedQueue<>();
              return DiskTasks.repeatStep(
                      workers,
                      parallelism,
                      () -> loadChunk(loader, nextIndex.getAndIncrement(), idleBuffers))
                  .thenApplyAsync(_ -> loader.finish(), workers)
                  .whenComplete((_, _) -> loader.close());
            });
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean loadChunk(SnapshotLoader loader, int chunkIndex, Queue<byte[]> idleBuffers)
      throws IOException {
    if (chunkIndex >= chunkOffsets.length) {
      return false;
    }
    // Garbage of the size of the file would grow the heap, which then stays resident.
    int length = manifest.chunks().get(chunkIndex).compressedBytes();
    byte[] buffer = idleBuffers.poll();
    if (buffer == null || buffer.length < length) {
      buffer = new byte[length + length / 4];
    }
    file.readInto(chunkOffsets[chunkIndex], buffer, length);
    loader.loadChunk(chunkIndex, buffer, length);
    idleBuffers.add(buffer);
    return true;
  }

  private int readInt(long position) throws IOException {
    return new ByteReader(file.read(position, Integer.BYTES)).readInt();
  }
}
