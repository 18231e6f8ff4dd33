package io.revmirror.protocol.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;

/**
 * Other mirrors as sources of chunks. A peer that is dead, slow or sends a corrupt chunk is
 * excluded for a while, so it delays only the requests that were already sent to it. Confined to
 * the download's loop.
 */
final class PeerSources {
  /** Above the time for which a peer holds a request for a chunk that it has not received yet. */
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private static final long EXCLUSION_NANOS = SECONDS.toNanos(60);

  private final Environment environment;
  private final SourceConnections connections;
  private final Map<Endpoint, Long> exclusionTimesNanos = new HashMap<>();

  PeerSources(Environment environment, EventLoop loop, UUID clusterId, String clientName) {
    this.environment = environment;
    this.connections =
        new SourceConnections(
            environment.getNetwork(),
            loop,
            new Hello(Hello.PROTOCOL_VERSION, Hello.Kind.MIRROR, clusterId, 0, clientName));
  }

  /** Asks {@code peers} in turn, and runs {@code onExhausted} if none of them sends the chunk. */
  void requestChunk(
      Iterator<Endpoint> peers,
      ChunkRequest request,
      BiConsumer<Endpoint, byte[]> onChunk,
      Runnable onExhausted) {
    while (peers.hasNext()) {
      Endpoint peer = peers.next();
      if (!isExcluded(peer)) {
        connections.sendRequest(
            peer,
            request,
            REQUEST_TIMEOUT_NANOS,
            reply -> {
              if (reply instanceof ChunkReply chunk) {
                onChunk.accept(peer, chunk.bytes());
                return;
              }
              // NOT_READY comes from a healthy peer that is waiting for its own source.
              if (!(reply instanceof Failure failure && failure.code() == ErrorCode.NOT_READY)) {
                excludePeer(peer);
              }
              requestChunk(peers, request, onChunk, onExhausted);
            });
        return;
      }
    }
    onExhausted.run();
  }

  void excludePeer(Endpoint peer) {
    exclusionTimesNanos.put(peer, environment.nanoTime());
  }

  void close() {
    connections.close();
  }

  private boolean isExcluded(Endpoint peer) {
    Long exclusionTimeNanos = exclusionTimesNanos.get(peer);
    return exclusionTimeNanos != null
        && environment.nanoTime() - exclusionTimeNanos < EXCLUSION_NANOS;
  }
}
