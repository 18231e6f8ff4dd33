package io.revmirror.protocol.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.snapshot.HoldReply;
import io.revmirror.protocol.snapshot.HoldRequest;
import java.util.List;

/**
 * The budgets with which a machine requests the chunks of one snapshot and passes them on. The
 * pings are hold requests, with connections and a loop of their own, which no chunk delays.
 */
final class TransferPacer {
  private static final int INITIAL_CHUNKS_PER_SECOND = 200;
  private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  final BandwidthBudget downloadBudget;
  final BandwidthBudget uploadBudget;
  private final EventLoop loop;
  private final SourceConnections connections;
  private final QueueMonitor<Endpoint> monitor;
  private final long meanChunkBytes;

  TransferPacer(Environment environment, DownloadOptions options, SnapshotManifest manifest) {
    loop = environment.createEventLoop("revmirror-transfer-pacer");
    connections = new SourceConnections(environment.getNetwork(), loop, options.hello());
    meanChunkBytes = 1 + manifest.getCompressedBytes() / Math.max(1, manifest.getChunkCount());
    long bytesPerSecond = INITIAL_CHUNKS_PER_SECOND * meanChunkBytes;
    downloadBudget = new BandwidthBudget(environment::nanoTime, bytesPerSecond, Long.MAX_VALUE);
    uploadBudget = new BandwidthBudget(environment::nanoTime, bytesPerSecond, Long.MAX_VALUE);
    monitor =
        new QueueMonitor<>(
            environment::nanoTime, PING_INTERVAL_NANOS, downloadBudget, uploadBudget);
    options.nodes().forEach(monitor::addTarget);
    HoldRequest ping = new HoldRequest(manifest.revision(), List.of());
    loop.schedule(PING_INTERVAL_NANOS, () -> monitor.sendPings(loop, node -> sendPing(node, ping)));
  }

  /** Returns the bandwidth-delay product of the download, in chunks. */
  long getChunksPerRoundTrip() {
    return monitor.getRoundTripNanos()
        / Math.max(1, downloadBudget.getTransferNanos(meanChunkBytes));
  }

  void closeAfter(long delayNanos) {
    loop.schedule(
        delayNanos,
        () -> {
          connections.close();
          loop.close();
        });
  }

  private void sendPing(Endpoint node, HoldRequest ping) {
    connections.sendRequest(
        node,
        ping,
        NodeSources.INITIAL_TIMEOUT_NANOS,
        reply -> {
          if (reply instanceof HoldReply) {
            monitor.recordAnswer(node);
          } else {
            monitor.removeTarget(node);
            loop.schedule(RETRY_DELAY_NANOS, () -> monitor.addTarget(node));
          }
        });
  }
}
