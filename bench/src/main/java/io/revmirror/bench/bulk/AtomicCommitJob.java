package io.revmirror.bench.bulk;

import io.revmirror.bench.coordinator.LoadedStore;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.client.StoreClient;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * Fills the bulk table from several clients, each with its own session and one commit in flight.
 */
record AtomicCommitJob(LoadedStore store, int workerCount, int commitRowCount) {
  private static final int QUEUED_COMMITS_PER_WORKER = 2;

  /** Writes until {@code isRunning} is false, and returns the content of the table then. */
  BulkTable writeRows(BulkTable initial, BooleanSupplier isRunning) {
    // Concurrent commits have no order, so they must not wrap around the table and share a row.
    int maxPendingCount =
        Math.clamp(initial.capacity() / commitRowCount, 1, QUEUED_COMMITS_PER_WORKER * workerCount);
    Queue<CompletableFuture<?>> pendingCommits = new ArrayDeque<>();
    Queue<StoreClient> idleClients = new ConcurrentLinkedQueue<>();
    BulkTable table = initial;
    try (ResourceStack resources = new ResourceStack();
        ExecutorService workers = Executors.newFixedThreadPool(workerCount)) {
      for (int index = 0; index < workerCount; index++) {
        idleClients.add(
            resources.addResource(
                StoreClient.builder().endpoints(store.endpoints()).tls(store.tls()).connect()));
      }
      while (isRunning.getAsBoolean()) {
        BulkTable before = table;
        pendingCommits.add(
            CompletableFuture.runAsync(() -> commitRows(before, idleClients), workers));
        table = table.getContentAfter(commitRowCount);
        if (pendingCommits.size() == maxPendingCount) {
          pendingCommits.remove().join();
        }
      }
      pendingCommits.forEach(CompletableFuture::join);
    }
    return table;
  }

  private void commitRows(BulkTable before, Queue<StoreClient> idleClients) {
    StoreClient client = idleClients.remove();
    try {
      client.transact(transaction -> before.appendWrites(commitRowCount, transaction::put));
    } finally {
      idleClients.add(client);
    }
  }
}
