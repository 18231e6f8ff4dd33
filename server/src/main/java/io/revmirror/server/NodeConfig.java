package io.revmirror.server;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.MemoryLimits;
import io.revmirror.raft.RaftConfig;
import io.revmirror.server.commit.CommitConfig;
import io.revmirror.server.consensus.NodeSettings;
import io.revmirror.server.quota.QuotaSource;
import io.revmirror.server.storage.StorageConfig;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one store node.
 *
 * @param members the endpoint of each member, this node included. A formatted cluster starts with
 *     these voters. Later the log decides who is a member, but an endpoint given here overrides the
 *     one in the log, and a cold start waits for every node listed here that was not removed.
 * @param clientLoopCount the number of threads that serve client connections
 * @param clusterId the only cluster that the node may belong to, or null to take it from the data
 *     directory or, if that is empty, from the other {@code members}
 */
public record NodeConfig(
    int nodeId,
    Endpoint listenEndpoint,
    SortedMap<Integer, Endpoint> members,
    StorageConfig storage,
    CommitConfig commit,
    RaftConfig raft,
    int clientLoopCount,
    @Nullable UUID clusterId,
    QuotaSource quotaSource)
    implements NodeSettings {
  private static final int MAX_DEFAULT_CLIENT_LOOP_COUNT = 4;

  public NodeConfig {
    members = Collections.unmodifiableSortedMap(new TreeMap<>(members));
    getMemberEndpoint(members, nodeId);
    if (members.firstKey() <= 0 || Set.copyOf(members.values()).size() < members.size()) {
      throw new IllegalArgumentException(
          "members must have positive ids and distinct endpoints: " + members);
    }
    if (raft.nodeId() != nodeId) {
      throw new IllegalArgumentException(
          "raft.nodeId " + raft.nodeId() + " differs from nodeId " + nodeId);
    }
    if (clientLoopCount < 1) {
      throw new IllegalArgumentException("clientLoopCount must be positive: " + clientLoopCount);
    }
  }

  /** Returns the production settings of a node that listens on its endpoint in {@code members}. */
  public static NodeConfig createDefault(
      int nodeId, Map<Integer, Endpoint> members, Path dataDirectory) {
    SortedMap<Integer, Endpoint> sortedMembers = new TreeMap<>(members);
    return new NodeConfig(
        nodeId,
        getMemberEndpoint(sortedMembers, nodeId),
        sortedMembers,
        StorageConfig.createDefault(dataDirectory),
        CommitConfig.DEFAULT,
        RaftConfig.createDefault(nodeId, List.copyOf(sortedMembers.keySet()))
            .withMaxCacheBytes(MemoryLimits.OF_PROCESS.getLogCacheBytes()),
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_CLIENT_LOOP_COUNT),
        null,
        QuotaSource.UNLIMITED);
  }

  public NodeConfig withListenEndpoint(Endpoint endpoint) {
    return new NodeConfig(
        nodeId, endpoint, members, storage, commit, raft, clientLoopCount, clusterId, quotaSource);
  }

  public NodeConfig withStorage(StorageConfig config) {
    return new NodeConfig(
        nodeId,
        listenEndpoint,
        members,
        config,
        commit,
        raft,
        clientLoopCount,
        clusterId,
        quotaSource);
  }

  public NodeConfig withCommit(CommitConfig config) {
    return new NodeConfig(
        nodeId,
        listenEndpoint,
        members,
        storage,
        config,
        raft,
        clientLoopCount,
        clusterId,
        quotaSource);
  }

  public NodeConfig withClientLoopCount(int loopCount) {
    return new NodeConfig(
        nodeId, listenEndpoint, members, storage, commit, raft, loopCount, clusterId, quotaSource);
  }

  public NodeConfig withClusterId(@Nullable UUID id) {
    return new NodeConfig(
        nodeId, listenEndpoint, members, storage, commit, raft, clientLoopCount, id, quotaSource);
  }

  public NodeConfig withQuotaSource(QuotaSource source) {
    return new NodeConfig(
        nodeId, listenEndpoint, members, storage, commit, raft, clientLoopCount, clusterId, source);
  }

  private static Endpoint getMemberEndpoint(Map<Integer, Endpoint> members, int nodeId) {
    Endpoint endpoint = members.get(nodeId);
    if (endpoint == null) {
      throw new IllegalArgumentException("members " + members + " must include nodeId " + nodeId);
    }
    return endpoint;
  }
}
