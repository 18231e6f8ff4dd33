package io.revmirror.protocol.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * The budgets with which a machine requests the chunks of one snapshot and passes them on. It feeds
 * them the round trips to the nodes in turn, so one slow node is no congestion. The probes are hold
 * requests, with connections and a loop of their own, which no chunk delays. Thread-safe.
 */
final class TransferPacer {
  private static final int INITIAL_CHUNKS_PER_SECOND = 200;
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long IDLE_PROBE_INTERVAL_TICKS = 10;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private final Environment environment;
  private final EventLoop loop;
  private final SourceConnections connections;
  private final HoldRequest probe;
  private final BandwidthBudget downloadBudget;
  private final BandwidthBudget uploadBudget;
  private final Queue<Endpoint> nodesWithoutProbe = new ArrayDeque<>();
  private final long meanChunkBytes;
  private volatile long minRoundTripNanos;
  private long tickCount;
  private long lastRoundTripNanos;

  /** When the first probe after the last answer was sent. */
  private OptionalLong silenceStartNanos = OptionalLong.empty();

  private boolean isClosed;

  TransferPacer(Environment environment, DownloadOptions options, SnapshotManifest manifest) {
    this.environment = environment;
    loop = environment.createEventLoop("revmirror-transfer-pacer");
    connections = new SourceConnections(environment.getNetwork(), loop, options.hello());
    probe = new HoldRequest(manifest.revision(), List.of());

    meanChunkBytes = 1 + manifest.getCompressedBytes() / Math.max(1, manifest.getChunkCount());
    long bytesPerSecond = INITIAL_CHUNKS_PER_SECOND * meanChunkBytes;
    downloadBudget = new BandwidthBudget(environment::nanoTime, bytesPerSecond, Long.MAX_VALUE);
    uploadBudget = new BandwidthBudget(environment::nanoTime, bytesPerSecond, Long.MAX_VALUE);
    // The first round gives a baseline from before the first chunk.
    loop.execute(() -> options.nodes().forEach(this::sendProbe));
    loop.schedule(PROBE_INTERVAL_NANOS, this::onTick);
  }

  BandwidthBudget getDownloadBudget() {
    return downloadBudget;
  }

  BandwidthBudget getUploadBudget() {
    return uploadBudget;
  }

  /** Returns the bandwidth-delay product of the download, in chunks. */
  long getChunksPerRoundTrip() {
    return minRoundTripNanos / Math.max(1, downloadBudget.getTransferNanos(meanChunkBytes));
  }

  void closeAfter(long delayNanos) {
    loop.schedule(
        delayNanos,
        () -> {
          isClosed = true;
          connections.close();
          loop.close();
        });
  }

  private void onTick() {
    if (isClosed) {
      return;
    }
    loop.schedule(PROBE_INTERVAL_NANOS, this::onTick);
    long silenceNanos = environment.nanoTime() - silenceStartNanos.orElse(environment.nanoTime());
    if (lastRoundTripNanos > 0 && silenceNanos > lastRoundTripNanos) {
      addRoundTrip(silenceNanos); // A long queue must count before the probes have crossed it.
    }
    boolean isIdle = downloadBudget.isIdle() && uploadBudget.isIdle();
    if ((++tickCount % IDLE_PROBE_INTERVAL_TICKS == 0 || !isIdle) && !nodesWithoutProbe.isEmpty()) {
      sendProbe(nodesWithoutProbe.remove());
    }
  }

  private void sendProbe(Endpoint node) {
    boolean includesHandshake = !connections.isConnected(node);
    long sentNanos = environment.nanoTime();
    if (!includesHandshake && silenceStartNanos.isEmpty()) {
      silenceStartNanos = OptionalLong.of(sentNanos);
    }
    connections.sendRequest(
        node,
        probe,
        NodeSources.INITIAL_TIMEOUT_NANOS,
        reply -> {
          if (!(reply instanceof HoldReply)) {
            loop.schedule(RETRY_DELAY_NANOS, () -> nodesWithoutProbe.add(node));
            return;
          }
          if (includesHandshake) {
            sendProbe(node);
          } else {
            nodesWithoutProbe.add(node);
            silenceStartNanos = OptionalLong.empty();
            lastRoundTripNanos = Math.max(1, environment.nanoTime() - sentNanos);
            if (minRoundTripNanos == 0 || lastRoundTripNanos < minRoundTripNanos) {
              minRoundTripNanos = lastRoundTripNanos;
            }
            addRoundTrip(lastRoundTripNanos);
          }
        });
  }

  private void addRoundTrip(long roundTripNanos) {
    downloadBudget.addRoundTrip(roundTripNanos);
    uploadBudget.addRoundTrip(roundTripNanos);
  }
}
