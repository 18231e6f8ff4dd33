package io.revmirror.server.snapshot;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.snapshot.ChunkRedirect;
import io.revmirror.protocol.snapshot.ChunkRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Remembers which mirrors asked for each chunk, and refers later mirrors to earlier ones. Each
 * chunk thus leaves the store once and spreads along its own random tree, without any report from
 * mirrors. Referrals only point to earlier requesters, so waits for a chunk form no cycle.
 *
 * <p>The first choice comes from the later half of the earlier requesters. That keeps the tree's
 * depth logarithmic and the expected uploads of any mirror below about 1.4 per chunk, even for one
 * that always asks first. Confined to the storage loop.
 */
final class PeerTracker {
  private static final int MAX_HOLDER_COUNT = 64;

  private record ChunkKey(long snapshotRevision, int chunkId) {}

  private record Holder(Endpoint endpoint, long requestNanos) {}

  private final Environment environment;
  private final PeerFailures failures;

  /** In order of the last request. It has only chunks of this node's checkpoints, for a minute. */
  private final SequencedMap<ChunkKey, List<Holder>> holdersByChunk = new LinkedHashMap<>();

  PeerTracker(Environment environment, PeerFailures failures) {
    this.failures = failures;
    this.environment = environment;
  }

  /** Returns up to three mirrors that asked for the chunk before {@code requester} did. */
  List<Endpoint> selectPeers(ChunkRequest request, Endpoint requester) {
    List<Endpoint> earlier =
        holdersByChunk.getOrDefault(getKey(request), List.of()).stream()
            .filter(holder -> !isExpired(holder))
            .map(Holder::endpoint)
            .takeWhile(endpoint -> !endpoint.equals(requester))
            .toList();
    List<Endpoint> healthy = earlier.stream().filter(peer -> !failures.isFailing(peer)).toList();
    List<Endpoint> candidates = healthy.isEmpty() ? earlier : healthy;
    int count = candidates.size();
    if (count == 0) {
      return List.of();
    }
    RandomGenerator random = environment.getRandom();
    return IntStream.of(
            random.nextInt(count / 2, count), random.nextInt((count + 1) / 2), count - 1)
        .distinct()
        .mapToObj(candidates::get)
        .toList();
  }

  /** Records that {@code requester} was sent the chunk, or peers that have it. */
  void addHolder(ChunkRequest request, Endpoint requester) {
    List<Holder> holders = holdersByChunk.getOrDefault(getKey(request), new ArrayList<>());
    holders.removeIf(this::isExpired);
    if (holders.stream().noneMatch(holder -> holder.endpoint().equals(requester))) {
      holders.add(new Holder(requester, environment.nanoTime()));
    }
    if (holders.size() > MAX_HOLDER_COUNT) {
      holders.removeFirst();
    }
    holdersByChunk.putLast(getKey(request), holders);
    while (holdersByChunk.size() > 1
        && isExpired(holdersByChunk.firstEntry().getValue().getLast())) {
      holdersByChunk.pollFirstEntry();
    }
  }

  private boolean isExpired(Holder holder) {
    return environment.nanoTime() - holder.requestNanos() >= ChunkRedirect.PEER_RETENTION_NANOS;
  }

  private static ChunkKey getKey(ChunkRequest request) {
    return new ChunkKey(request.snapshotRevision(), request.chunkId());
  }
}
