package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.log.LogIndex;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Checks that the log's thread can write and sync, which an idle node would learn only at the next
 * commit. Concurrent checks share one probe. Confined to the core loop, except for {@link
 * #pollDisk}.
 */
public final class SyncProbe {
  /** Half of a client's timeout for a status request. */
  private static final int TIMEOUT_SECONDS = 1;

  /**
   * A success is valid for its own duration, up to this bound, so that a disk whose syncs exceed
   * the timeout passes a repeated check.
   */
  private static final long MAX_VALIDITY_NANOS = SECONDS.toNanos(2);

  /** Far above a busy disk's latency, because load would make all nodes unready at once. */
  private static final int STALL_TIMEOUT_SECONDS = 5;

  private static final long MIN_POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final LongSupplier nanoClock;
  private final DataDirectory directory;
  private final LogIndex logIndex;
  private final Executor writerThread;
  private final EventLoop coreLoop;
  private final ArrayDeque<Consumer<String>> receivers = new ArrayDeque<>();
  private boolean isRunning;
  private long expiryNanos;

  // Guarded by this.
  private boolean isPolling;
  private long pollStartNanos;
  private String pollProblem = "";

  /** The log's last index at the previous poll. Confined to the writer thread. */
  private long polledIndex = -1;

  SyncProbe(
      LongSupplier nanoClock,
      DataDirectory directory,
      LogIndex logIndex,
      Executor writerThread,
      EventLoop coreLoop) {
    this.nanoClock = nanoClock;
    this.directory = directory;
    this.logIndex = logIndex;
    this.writerThread = writerThread;
    this.coreLoop = coreLoop;
    expiryNanos = nanoClock.getAsLong();
    pollStartNanos = expiryNanos - MIN_POLL_INTERVAL_NANOS;
  }

  /** Passes {@code receiver} the disk's problem, or an empty string if a sync has completed. */
  public void checkDisk(Consumer<String> receiver) {
    if (nanoClock.getAsLong() - expiryNanos < 0) {
      receiver.accept("");
      return;
    }
    receivers.add(receiver);
    coreLoop.schedule(
        SECONDS.toNanos(TIMEOUT_SECONDS),
        () -> {
          if (receivers.remove(receiver)) {
            receiver.accept(describeTimeout(TIMEOUT_SECONDS));
          }
        });
    if (!isRunning) {
      startProbe();
    }
  }

  /**
   * Returns the problem that earlier polls have found, or an empty string, and starts another in
   * the background. Thread-safe, and cheap at any rate of calls.
   */
  public synchronized String pollDisk() {
    long elapsedNanos = nanoClock.getAsLong() - pollStartNanos;
    if (isPolling && elapsedNanos >= SECONDS.toNanos(STALL_TIMEOUT_SECONDS)) {
      return describeTimeout(STALL_TIMEOUT_SECONDS);
    }
    if (!isPolling && elapsedNanos >= MIN_POLL_INTERVAL_NANOS) {
      isPolling = true;
      pollStartNanos += elapsedNanos;
      coreLoop.execute(this::startPoll);
    }
    return pollProblem;
  }

  private void startPoll() {
    DiskTasks.handleResult(
        DiskTasks.submitTask(
            writerThread,
            () -> {
              long lastIndex = logIndex.getLastPosition().index();
              if (lastIndex == polledIndex) {
                directory.writeProbeFile();
              }
              polledIndex = lastIndex;
              return "";
            }),
        coreLoop,
        this::finishPoll,
        error -> finishPoll(describeFailure(error)));
  }

  private synchronized void finishPoll(String problem) {
    isPolling = false;
    pollProblem = problem;
  }

  private static String describeTimeout(int timeoutSeconds) {
    return "its disk has completed no sync within " + timeoutSeconds + " s";
  }

  private static String describeFailure(Throwable error) {
    return "a test write to its disk failed: " + error;
  }

  private void startProbe() {
    isRunning = true;
    long startNanos = nanoClock.getAsLong();
    long startIndex = logIndex.getLastPosition().index();
    DiskTasks.handleResult(
        DiskTasks.submitTask(
            writerThread,
            () -> {
              // If the log was synced meanwhile, another sync would only delay commits.
              if (logIndex.getLastPosition().index() == startIndex) {
                directory.writeProbeFile();
              }
              return nanoClock.getAsLong();
            }),
        coreLoop,
        endNanos -> {
          expiryNanos = endNanos + Math.min(endNanos - startNanos, MAX_VALIDITY_NANOS);
          finishProbe("");
        },
        error -> finishProbe(describeFailure(error)));
  }

  private void finishProbe(String problem) {
    isRunning = false;
    for (int count = receivers.size(); count > 0; count--) {
      receivers.remove().accept(problem);
    }
  }
}
