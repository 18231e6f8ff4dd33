package io.revmirror.client.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.transfer.BandwidthBudget;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers chunk requests from the current {@link ChunkSpool}. The store names a mirror as a source
 * as soon as that mirror has requested a chunk, so a request may arrive before the chunk and then
 * waits for it. A chunk that the upload budget would delay for long is refused, so a mirror with a
 * narrow link sends what it can and delays nobody. Confined to the peer loop.
 */
final class SpoolService {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpoolService.class);
  private static final long CHUNK_WAIT_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);
  private static final int MAX_PENDING_REQUESTS = 256;

  private static final long MAX_BUDGET_DELAY_NANOS = MILLISECONDS.toNanos(250);

  /** {@code chunkIndex} refers to the spool's manifest, which may list only some of the chunks. */
  private record PendingRequest(Connection connection, long requestId, int chunkIndex) {
    void sendFailure(ErrorCode code, String message) {
      connection.send(requestId, new Failure(code, message));
    }
  }

  private final EventLoop loop;
  private final Executor diskWorker;
  private final Function<Identity, @Nullable Failure> revocationCheck;
  private final List<PendingRequest> waitingRequests = new ArrayList<>();
  private final Deque<PendingRequest> readyRequests = new ArrayDeque<>();
  private boolean isWaitingForBudget;
  private int activeReadCount;
  private @Nullable ChunkSpool spool;
  private @Nullable BandwidthBudget budget;

  SpoolService(
      EventLoop loop, Executor diskWorker, Function<Identity, @Nullable Failure> revocationCheck) {
    this.revocationCheck = revocationCheck;
    this.loop = loop;
    this.diskWorker = diskWorker;
  }

  void setBudget(BandwidthBudget newBudget) {
    budget = newBudget;
  }

  /** Closes the current spool and serves {@code newSpool} instead. */
  void replaceSpool(@Nullable ChunkSpool newSpool) {
    ChunkSpool oldSpool = spool;
    spool = newSpool;
    waitingRequests.forEach(SpoolService::refuseAsNotReady);
    waitingRequests.clear();
    readyRequests.forEach(SpoolService::refuseAsNotReady);
    readyRequests.clear();
    if (oldSpool != null) {
      diskWorker.execute(() -> closeSpool(oldSpool));
    }
  }

  /** Closes {@code expiredSpool} unless it has been replaced already. */
  void removeSpool(ChunkSpool expiredSpool) {
    if (expiredSpool.equals(spool)) {
      replaceSpool(null);
    }
  }

  void handleRequest(Connection connection, long requestId, UUID clusterId, ChunkRequest request) {
    int chunkIndex =
        spool == null ? -1 : spool.findChunkIndex(request.chunkId(), connection.getIdentity());
    PendingRequest pending = new PendingRequest(connection, requestId, chunkIndex);
    if (spool == null
        || chunkIndex < 0
        || spool.getManifest().revision() != request.snapshotRevision()
        || !spool.getManifest().clusterId().equals(clusterId)) {
      pending.sendFailure(
          ErrorCode.SNAPSHOT_UNAVAILABLE,
          "this mirror has no chunk %d of the snapshot of revision %d that the certificate may read"
              .formatted(request.chunkId(), request.snapshotRevision()));
    } else if (waitingRequests.size() + readyRequests.size() + activeReadCount
        >= MAX_PENDING_REQUESTS) {
      refuseAsNotReady(pending);
    } else if (spool.hasChunk(chunkIndex)) {
      readyRequests.add(pending);
      sendReadyChunks();
    } else {
      waitingRequests.add(pending);
      loop.schedule(
          CHUNK_WAIT_TIMEOUT_NANOS,
          () -> {
            if (waitingRequests.remove(pending)) {
              refuseAsNotReady(pending);
            }
          });
    }
  }

  /** Answers the waiting requests whose chunks have arrived. */
  void serveWaitingRequests() {
    for (Iterator<PendingRequest> iterator = waitingRequests.iterator(); iterator.hasNext(); ) {
      PendingRequest request = iterator.next();
      if (spool != null && spool.hasChunk(request.chunkIndex())) {
        iterator.remove();
        readyRequests.add(request);
      }
    }
    sendReadyChunks();
  }

  private void sendReadyChunks() {
    if (spool == null || budget == null) {
      return;
    }
    while (!readyRequests.isEmpty() && budget.pollDelayNanos() == 0) {
      PendingRequest request = readyRequests.remove();
      budget.chargeBytes(spool.getChunkBytes(request.chunkIndex()));
      sendChunk(spool, request);
    }
    if (readyRequests.isEmpty()) {
      return;
    }
    long delayNanos = budget.pollDelayNanos();
    if (!isWaitingForBudget) {
      isWaitingForBudget = true;
      loop.schedule(delayNanos, this::onBudgetAvailable);
    }
    for (Iterator<PendingRequest> iterator = readyRequests.iterator(); iterator.hasNext(); ) {
      PendingRequest request = iterator.next();
      if (delayNanos > MAX_BUDGET_DELAY_NANOS) {
        iterator.remove();
        refuseAsNotReady(request);
      }
      delayNanos += budget.getTransferNanos(spool.getChunkBytes(request.chunkIndex()));
    }
  }

  private void onBudgetAvailable() {
    isWaitingForBudget = false;
    sendReadyChunks();
  }

  private void sendChunk(ChunkSpool source, PendingRequest request) {
    activeReadCount++;
    DiskTasks.handleResult(
        DiskTasks.submitTask(diskWorker, () -> source.readChunk(request.chunkIndex())),
        loop,
        chunk -> {
          activeReadCount--;
          // The request may have waited for its chunk.
          Failure refusal = revocationCheck.apply(request.connection().getIdentity());
          request
              .connection()
              .send(request.requestId(), refusal != null ? refusal : new ChunkReply(chunk));
        },
        error -> {
          activeReadCount--;
          request.sendFailure(ErrorCode.STORAGE_FAILURE, error.toString());
        });
  }

  private static void refuseAsNotReady(PendingRequest request) {
    request.sendFailure(ErrorCode.NOT_READY, "the chunk cannot be served yet");
  }

  private static void closeSpool(ChunkSpool spool) {
    try {
      spool.close();
    } catch (IOException e) {
      LOGGER.warn("Could not close the spool of the {}", spool.getManifest(), e);
    }
  }
}
