package io.revmirror.server.storage;

import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.server.snapshot.CheckpointStore;

/**
 * The threads of a node's storage.
 *
 * @param loop timers and the snapshot service
 * @param logWriter the one thread that writes and syncs the log
 * @param readers reads of the log and of chunks
 * @param checkpointWriter the one thread that encodes and writes checkpoints
 * @param background prewriting, deletion and loading
 */
record StorageThreads(
    EventLoop loop,
    WorkerPool logWriter,
    WorkerPool readers,
    WorkerPool checkpointWriter,
    WorkerPool background) {
  private static final int READER_COUNT = 6;

  static StorageThreads start(Environment environment) {
    return new StorageThreads(
        environment.createEventLoop("storage"),
        environment.createWorkerPool("log-writer", 1),
        environment.createWorkerPool("storage-reader", READER_COUNT),
        environment.createWorkerPool("checkpoint-writer", 1),
        environment.createWorkerPool("storage-background", CheckpointStore.LOAD_PARALLELISM));
  }

  void close() {
    loop.close();
    logWriter.close();
    readers.close();
    checkpointWriter.close();
    background.close();
  }
}
