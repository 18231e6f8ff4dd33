package io.revmirror.protocol.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.HoldRequest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Other mirrors as sources of chunks. After one failure a peer is asked last, and after a second in
 * a row, or a corrupt chunk, not at all. One failure is not enough because a fleet of starting JVMs
 * can time out together, and would then fall back to the store. If a peer has not answered in 400
 * ms, the next source is asked as well. Confined to the download's loop.
 */
final class PeerSources {
  /** Above the time for which a peer holds a request for a chunk that it has not received yet. */
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** Above the time for which a peer queues a chunk for its upload budget. */
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(400);

  private final SourceConnections connections;
  private final EventLoop loop;
  private final Set<Endpoint> overduePeers = new HashSet<>();
  private final Set<Endpoint> suspectedPeers = new HashSet<>();
  private final Set<Endpoint> excludedPeers = new HashSet<>();
  private final Set<Endpoint> unreportedFailures = new LinkedHashSet<>();

  PeerSources(Network network, EventLoop loop, UUID clusterId, String clientName) {
    Hello hello =
        new Hello(Hello.MIRROR_PROTOCOL_VERSION, Hello.Kind.MIRROR, clusterId, 0, clientName);
    connections = new SourceConnections(network, loop, hello);
    this.loop = loop;
  }

  /**
   * Asks {@code peers} in turn, and runs {@code onExhausted} if none of them sends the chunk in
   * time. {@code onChunk} may get several copies.
   */
  void requestChunk(
      List<Endpoint> peers,
      ChunkRequest request,
      BiConsumer<Endpoint, byte[]> onChunk,
      Runnable onExhausted) {
    List<Endpoint> candidates =
        peers.stream()
            .filter(peer -> !excludedPeers.contains(peer))
            .sorted(
                Comparator.comparing(
                    peer -> suspectedPeers.contains(peer) || overduePeers.contains(peer)))
            .toList();
    if (candidates.isEmpty()) {
      onExhausted.run();
      return;
    }
    Endpoint peer = candidates.getFirst();
    Set<Endpoint> setOnFailure = suspectedPeers.contains(peer) ? excludedPeers : suspectedPeers;
    CompletableFuture<Void> fallback = new CompletableFuture<>();
    var _ =
        fallback.thenRun(
            () ->
                requestChunk(
                    candidates.subList(1, candidates.size()), request, onChunk, onExhausted));
    Cancellable hedge =
        loop.schedule(
            HEDGE_DELAY_NANOS,
            () -> {
              overduePeers.add(peer);
              fallback.complete(null);
            });
    connections.sendRequest(
        peer,
        request,
        REQUEST_TIMEOUT_NANOS,
        reply -> {
          hedge.cancel();
          overduePeers.remove(peer);
          if (reply instanceof ChunkReply chunk) {
            suspectedPeers.remove(peer);
            onChunk.accept(peer, chunk.bytes());
            return;
          }
          // NOT_READY comes from a healthy peer that is waiting for its own source.
          if (!(reply instanceof Failure failure && failure.code() == ErrorCode.NOT_READY)) {
            setOnFailure.add(peer);
            unreportedFailures.add(peer);
          }
          fallback.complete(null);
        });
  }

  void excludePeer(Endpoint peer) {
    excludedPeers.add(peer);
    unreportedFailures.add(peer);
  }

  /** Returns the peers that have failed since the last call, for a report to the store. */
  List<Endpoint> takeFailedPeers() {
    List<Endpoint> peers =
        unreportedFailures.stream().limit(HoldRequest.MAX_FAILED_PEER_COUNT).toList();
    unreportedFailures.clear();
    return peers;
  }

  void close() {
    connections.close();
  }
}
