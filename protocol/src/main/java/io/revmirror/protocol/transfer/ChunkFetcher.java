package io.revmirror.protocol.transfer;

import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.snapshot.ChunkRedirect;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ChunkRequest;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;

/**
 * Fetches single chunks of one snapshot, retrying until some node or peer delivers. Confined to the
 * download's loop.
 */
final class ChunkFetcher {
  /**
   * A chunk that has not been verified yet.
   *
   * @param sourceExclusion to run if the bytes do not match the manifest
   */
  record FetchedChunk(int index, byte[] bytes, Runnable sourceExclusion) {}

  /** Receives the events of the fetcher. */
  interface Listener {
    void onChunk(FetchedChunk chunk);

    /** A node is alive, but its bandwidth budget goes to older downloads. */
    void onQueued();
  }

  private final NodeSources nodes;
  private final PeerSources peers;
  private final SnapshotManifest manifest;
  private final long startTimeMillis;
  private final int peerPort;
  private final Listener listener;
  private final Queue<Integer> deferredIndexes = new ArrayDeque<>();
  private final BitSet missingIndexes = new BitSet();

  ChunkFetcher(
      NodeSources nodes,
      PeerSources peers,
      SnapshotManifest manifest,
      long startTimeMillis,
      int peerPort,
      Listener listener) {
    this.nodes = nodes;
    this.peers = peers;
    this.manifest = manifest;
    this.startTimeMillis = startTimeMillis;
    this.peerPort = peerPort;
    this.listener = listener;
  }

  void fetchChunk(int chunkIndex) {
    missingIndexes.set(chunkIndex);
    requestFromNode(chunkIndex, peerPort != 0);
  }

  int getMissingCount() {
    return missingIndexes.cardinality();
  }

  /** Repeats the requests that had no source or were refused as overload. */
  void retryDeferredChunks() {
    for (int remaining = deferredIndexes.size(); remaining > 0; remaining--) {
      requestFromNode(deferredIndexes.remove(), peerPort != 0);
    }
  }

  private void requestFromNode(int chunkIndex, boolean allowRedirect) {
    if (!missingIndexes.get(chunkIndex)) {
      return;
    }
    if (!nodes.hasSource()) {
      deferredIndexes.add(chunkIndex);
      return;
    }
    ChunkRequest request =
        new ChunkRequest(
            manifest.revision(),
            manifest.getChunkId(chunkIndex),
            startTimeMillis,
            !nodes.hasFollower(),
            peerPort,
            allowRedirect);
    nodes.requestChunk(request, (node, reply) -> onNodeReply(chunkIndex, request, node, reply));
  }

  private void deliverChunk(FetchedChunk chunk) {
    if (missingIndexes.get(chunk.index())) {
      missingIndexes.clear(chunk.index());
      listener.onChunk(chunk);
    }
  }

  private void onNodeReply(int chunkIndex, ChunkRequest request, Endpoint node, Message reply) {
    switch (reply) {
      case ChunkReply chunk ->
          deliverChunk(new FetchedChunk(chunkIndex, chunk.bytes(), () -> nodes.excludeNode(node)));
      case ChunkRedirect redirect ->
          peers.requestChunk(
              redirect.peers(),
              request,
              (peer, bytes) ->
                  deliverChunk(new FetchedChunk(chunkIndex, bytes, () -> peers.excludePeer(peer))),
              () -> requestFromNode(chunkIndex, false));
      case Failure failure when failure.code() == ErrorCode.OVERLOADED -> {
        listener.onQueued();
        deferredIndexes.add(chunkIndex);
      }
      default -> requestFromNode(chunkIndex, request.allowRedirect());
    }
  }
}
