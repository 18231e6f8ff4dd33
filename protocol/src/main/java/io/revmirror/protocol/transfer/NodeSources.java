package io.revmirror.protocol.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.HoldReply;
import io.revmirror.protocol.snapshot.HoldRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The store nodes as sources of one snapshot. It renews a hold on every node, whether or not that
 * node has the snapshot, so that any of them can serve the stream afterward. The replies say which
 * nodes can serve chunks. Confined to the download's loop.
 */
final class NodeSources {
  static final long INITIAL_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final int LEADER_REPLIES_AFTER_TIMEOUT = 2;

  private static final class Source {
    private final Endpoint endpoint;
    private boolean hasPendingHold;
    private boolean isAvailable = true;
    private boolean isLeader;
    private int pendingChunkCount;
    private boolean hasSentCorruptChunk;

    private Source(Endpoint endpoint) {
      this.endpoint = endpoint;
    }
  }

  private final SourceConnections connections;
  private final List<Source> sources;

  /** After a timeout, which this machine may have caused, the leader must first answer these. */
  private int requiredLeaderReplyCount;

  private long chunkTimeoutNanos = INITIAL_TIMEOUT_NANOS;

  NodeSources(SourceConnections connections, List<Endpoint> nodes) {
    this.connections = connections;
    this.sources = nodes.stream().map(Source::new).toList();
  }

  void renewHolds(HoldRequest request) {
    for (Source source : sources) {
      if (!source.hasPendingHold) {
        source.hasPendingHold = true;
        connections.sendRequest(
            source.endpoint,
            request,
            chunkTimeoutNanos,
            reply -> {
              boolean wasAvailable = source.isAvailable;
              source.hasPendingHold = false;
              source.isAvailable = reply instanceof HoldReply hold && hold.hasSnapshot();
              source.isLeader = reply instanceof HoldReply hold && hold.isLeader();
              if (source.isLeader) {
                requiredLeaderReplyCount = Math.max(0, requiredLeaderReplyCount - 1);
              } else if (reply instanceof Failure failure
                  && failure.code() == ErrorCode.TIMEOUT
                  && wasAvailable) {
                requiredLeaderReplyCount = LEADER_REPLIES_AFTER_TIMEOUT;
              }
            });
      }
    }
  }

  boolean hasFollower() {
    return !findSources(false).isEmpty();
  }

  boolean hasSource() {
    return hasFollower() || (requiredLeaderReplyCount == 0 && !findSources(true).isEmpty());
  }

  /**
   * Sends {@code request} to a node. Requires {@link #hasSource}, and that the request allows the
   * leader exactly if there is no follower.
   */
  void requestChunk(ChunkRequest request, BiConsumer<Endpoint, Message> replyHandler) {
    Source source = selectSource(request);
    source.pendingChunkCount++;
    long timeoutNanos = chunkTimeoutNanos;
    connections.sendRequest(
        source.endpoint,
        request,
        timeoutNanos,
        reply -> {
          source.pendingChunkCount--;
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

  /**
   * Mirrors that share chunks all ask the node that the chunk index selects, which knows the
   * earlier requesters. Other requests join the shortest queue, so each node serves at its own
   * rate.
   */
  private Source selectSource(ChunkRequest request) {
    List<Source> candidates = findSources(request.allowLeader());
    Source assigned = candidates.get(request.chunkId() % candidates.size());
    Source leastBusy =
        Collections.min(candidates, Comparator.comparingInt(source -> source.pendingChunkCount));
    return request.allowRedirect() || assigned.pendingChunkCount == leastBusy.pendingChunkCount
        ? assigned
        : leastBusy;
  }

  private void recordFailure(Source source, ErrorCode code, long timeoutNanos) {
    switch (code) {
      case OVERLOADED -> {}
      case PRECONDITION_FAILED -> source.isLeader = true;
      case TIMEOUT -> {
        // On a slow link, a fixed timeout would expire for every chunk.
        chunkTimeoutNanos = Math.clamp(2 * timeoutNanos, chunkTimeoutNanos, MAX_TIMEOUT_NANOS);
        requiredLeaderReplyCount = LEADER_REPLIES_AFTER_TIMEOUT;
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
