package io.revmirror.protocol.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The store nodes as sources of one snapshot. It renews a lease on every node, whether or not that
 * node has the snapshot, so that any of them can serve the stream afterward. The replies say which
 * nodes can serve chunks. Confined to the download's loop.
 */
final class NodeSources {
  static final long INITIAL_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(60);

  private static final class Source {
    private final Endpoint endpoint;
    private boolean hasPendingLease;
    private boolean isAvailable = true;
    private boolean isLeader;
    private boolean hasSentCorruptChunk;

    private Source(Endpoint endpoint) {
      this.endpoint = endpoint;
    }
  }

  private final SourceConnections connections;
  private final List<Source> sources;
  private long chunkTimeoutNanos = INITIAL_TIMEOUT_NANOS;

  NodeSources(SourceConnections connections, List<Endpoint> nodes) {
    this.connections = connections;
    this.sources = nodes.stream().map(Source::new).toList();
  }

  void renewLeases(LeaseRequest request) {
    for (Source source : sources) {
      if (!source.hasPendingLease) {
        source.hasPendingLease = true;
        connections.sendRequest(
            source.endpoint,
            request,
            chunkTimeoutNanos,
            reply -> {
              source.hasPendingLease = false;
              source.isAvailable = reply instanceof LeaseReply lease && lease.hasSnapshot();
              source.isLeader = reply instanceof LeaseReply lease && lease.isLeader();
            });
      }
    }
  }

  boolean hasFollower() {
    return !findSources(false).isEmpty();
  }

  boolean hasSource() {
    return hasFollower() || !findSources(true).isEmpty();
  }

  /**
   * Sends {@code request} to the node that its chunk index selects. Requires {@link #hasSource},
   * and that the request allows the leader exactly if there is no follower.
   */
  void requestChunk(ChunkRequest request, BiConsumer<Endpoint, Message> replyHandler) {
    List<Source> candidates = findSources(request.allowLeader());
    Source source = candidates.get(request.chunkIndex() % candidates.size());
    long timeoutNanos = chunkTimeoutNanos;
    connections.sendRequest(
        source.endpoint,
        request,
        timeoutNanos,
        reply -> {
          if (reply instanceof Failure failure) {
            recordFailure(source, failure.code(), timeoutNanos);
          }
          replyHandler.accept(source.endpoint, reply);
        });
  }

  /** Stops requesting chunks from {@code endpoint}. */
  void excludeNode(Endpoint endpoint) {
    for (Source source : sources) {
      source.hasSentCorruptChunk |= source.endpoint.equals(endpoint);
    }
  }

  private void recordFailure(Source source, ErrorCode code, long timeoutNanos) {
    switch (code) {
      case OVERLOADED -> {}
      case PRECONDITION_FAILED -> source.isLeader = true;
      case TIMEOUT -> {
        // On a slow link, a fixed timeout would expire for every chunk.
        chunkTimeoutNanos = Math.clamp(2 * timeoutNanos, chunkTimeoutNanos, MAX_TIMEOUT_NANOS);
        source.isAvailable = false;
      }
      default -> source.isAvailable = false;
    }
  }

  private List<Source> findSources(boolean isLeader) {
    return sources.stream()
        .filter(
            source ->
                source.isAvailable && !source.hasSentCorruptChunk && source.isLeader == isLeader)
        .toList();
  }
}
