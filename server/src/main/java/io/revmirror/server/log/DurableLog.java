package io.revmirror.server.log;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogRead;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.Member;
import io.revmirror.server.disk.BackgroundIo;
import io.revmirror.server.disk.DataDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The asynchronous face of the log. Writes that are submitted during one sync share the next, so
 * group commit needs no timer. The consensus core bounds the unpersisted writes. Thread-safe.
 *
 * <p>After any failed write, sync or read, the failure is reported and no write is ever reported as
 * persisted again: the state of the file is unknown until recovery has read it.
 */
public final class DurableLog implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DurableLog.class);

  private final DataDirectory directory;
  private final MarkerFile markerFile;
  private final BackgroundIo background;
  private final Executor writerThread;
  private final LongConsumer onPersisted;
  private final Consumer<Throwable> onFailure;
  private final LogIndex index;
  private final LogWriter writer;
  private final LogReader reader;

  /** Writes stay here until they are durable. A writer task exists exactly if there are any. */
  private final List<LogWrite> pendingWrites = new ArrayList<>();

  /** Deletions are serial, so a crash never leaves a gap between segments. */
  private CompletableFuture<Void> lastDeletion = CompletableFuture.completedFuture(null);

  private boolean closed;

  /** Continues a recovered log. The callbacks run on whichever thread did the I/O. */
  public DurableLog(
      DataDirectory directory,
      LogRecovery recovery,
      MarkerFile markerFile,
      BackgroundIo background,
      Executor writerThread,
      int segmentBytes,
      LongConsumer onPersisted,
      Consumer<Throwable> onFailure) {
    this.directory = directory;
    this.markerFile = markerFile;
    this.background = background;
    this.writerThread = writerThread;
    this.onPersisted = onPersisted;
    this.onFailure = onFailure;
    this.index = recovery.getIndex();
    SegmentPrewriter prewriter =
        new SegmentPrewriter(directory, background, segmentBytes, recovery.getLastSegmentNumber());
    this.writer =
        new LogWriter(directory, markerFile, index, prewriter, recovery.getLastSequence());
    this.reader = new LogReader(directory, index);
    prewriter.startPrewriting();
  }

  /** Creates the log of an empty directory from {@code initialWrite}. Blocks. */
  public static void createLog(
      DataDirectory directory, MarkerFile markerFile, LogWrite initialWrite) throws IOException {
    SegmentSource firstSegment = () -> new SegmentSource.NewSegment(1, 0, false);
    try (LogWriter writer = new LogWriter(directory, markerFile, new LogIndex(), firstSegment, 0)) {
      writer.executeWrites(List.of(initialWrite));
    }
  }

  public LogIndex getIndex() {
    return index;
  }

  public void submitWrite(LogWrite write) {
    boolean wasIdle;
    synchronized (this) {
      wasIdle = pendingWrites.isEmpty();
      pendingWrites.add(write);
    }
    if (wasIdle) {
      writerThread.execute(this::executePendingWrites);
    }
  }

  /**
   * Recreates the marker if it was deleted, so that the next start does not pass for a reboot. The
   * writer then runs {@code nextTask}, unless the log is closed.
   */
  public void checkMarker(Runnable nextTask) {
    writerThread.execute(
        () -> {
          try {
            if (!closed && markerFile.recreateIfDeleted()) {
              LOGGER.warn("Recreated the marker, which another program had deleted");
            }
          } catch (IOException e) {
            LOGGER.warn("Could not recreate the marker: {}", e.toString());
          }
          if (!closed) {
            nextTask.run();
          }
        });
  }

  /** Answers a read of the consensus core. Blocks. */
  public List<LogEntry> readEntries(LogRead request) throws IOException {
    try {
      return reader.readEntries(request);
    } catch (IOException e) {
      onFailure.accept(e);
      throw e;
    }
  }

  /**
   * Returns consecutive entries from {@code fromIndex} on that no pending write replaces, or none
   * if that index is compacted or not durable yet. Blocks.
   */
  public List<LogEntry> readStableEntries(long fromIndex) throws IOException {
    return readEntries(new LogRead(Member.NONE, fromIndex, getStableIndex(), Integer.MAX_VALUE));
  }

  /** Returns the sequence of the oldest write that is not durable yet. */
  public synchronized OptionalLong findOldestPendingSequence() {
    return pendingWrites.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(pendingWrites.getFirst().sequence());
  }

  /** Returns the index at which the log will end once the pending writes are durable. */
  public synchronized long getLastSubmittedIndex() {
    for (LogWrite write : pendingWrites.reversed()) {
      if (!write.entries().isEmpty()) {
        return write.entries().getLast().index();
      }
      if (write.resetPosition() != null) {
        return write.resetPosition().index();
      }
    }
    return index.getLastPosition().index();
  }

  /**
   * Returns consecutive batches, the first of which holds the revision after {@code afterRevision},
   * or none if that revision is compacted or not durable yet. Blocks.
   *
   * @param appliedRevision a revision that was applied before this call; none above it is returned
   */
  public List<ChangeBatch> readBatches(long afterRevision, long appliedRevision)
      throws IOException {
    try {
      return reader.readBatches(afterRevision, appliedRevision, getStableIndex());
    } catch (IOException e) {
      onFailure.accept(e);
      throw e;
    }
  }

  /**
   * Deletes the segments that end at or before {@code throughIndex}. Core loop only.
   *
   * @param beforeDeletion receives the new base index, if it rose
   */
  public void compactLog(long throughIndex, LongConsumer beforeDeletion) {
    long oldBaseIndex = index.getBaseIndex();
    List<Long> numbers = index.removeSegments(Math.min(throughIndex, getStableIndex()));
    long baseIndex = index.getBaseIndex();
    if (!numbers.isEmpty() && baseIndex > oldBaseIndex) {
      beforeDeletion.accept(baseIndex);
    }
    for (long number : numbers) {
      Path path = directory.getFilePath(DataDirectory.SEGMENT_PREFIX, number);
      lastDeletion = lastDeletion.thenCompose(_ -> background.deleteFile(path));
      DiskTasks.handleResult(lastDeletion, Runnable::run, _ -> {}, onFailure);
    }
  }

  /** Closes the files and drops pending writes. Call it on the writer thread. */
  @Override
  public void close() throws IOException {
    closed = true;
    writer.close();
  }

  /**
   * Returns the last index that no pending write replaces. An entry can be applied before it is
   * durable here, while the disk still holds an older term's entry with the same revisions.
   */
  private synchronized long getStableIndex() {
    long stableIndex = Long.MAX_VALUE;
    for (LogWrite write : pendingWrites) {
      if (write.resetPosition() != null) {
        return 0;
      }
      if (!write.entries().isEmpty()) {
        stableIndex = Math.min(stableIndex, write.entries().getFirst().index() - 1);
      }
    }
    return stableIndex;
  }

  private void executePendingWrites() {
    if (closed) {
      return;
    }
    List<LogWrite> writes;
    synchronized (this) {
      writes = List.copyOf(pendingWrites);
    }
    try {
      writer.executeWrites(writes);
    } catch (Throwable error) {
      onFailure.accept(error);
      return;
    }
    onPersisted.accept(writes.getLast().sequence());
    synchronized (this) {
      pendingWrites.subList(0, writes.size()).clear();
      if (pendingWrites.isEmpty()) {
        return;
      }
    }
    writerThread.execute(this::executePendingWrites);
  }
}
