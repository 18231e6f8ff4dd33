package io.revmirror.protocol.transfer;

import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.snapshot.ManifestRequest;
import java.util.Comparator;
import java.util.List;

/**
 * The parameters of a {@link SnapshotDownload}.
 *
 * @param nodes the store nodes, the leader included
 * @param minRevision see {@link ManifestRequest}
 * @param minLogIndex see {@link ManifestRequest}
 * @param peerPort the port on which this process serves chunks to other mirrors. With 0 it also
 *     fetches none from them.
 * @param scope the keyspaces to download
 * @param includesLeases see {@link ManifestRequest}
 */
public record DownloadOptions(
    List<Endpoint> nodes,
    Hello hello,
    long minRevision,
    long minLogIndex,
    int peerPort,
    Scope scope,
    boolean includesLeases) {
  public DownloadOptions {
    // All downloads must order the nodes alike, so that they ask the same node for the same chunk.
    nodes = nodes.stream().distinct().sorted(Comparator.comparing(Endpoint::toString)).toList();
  }

  public DownloadOptions(
      List<Endpoint> nodes, Hello hello, long minRevision, long minLogIndex, int peerPort) {
    this(nodes, hello, minRevision, minLogIndex, peerPort, Scope.ALL);
  }

  public DownloadOptions(
      List<Endpoint> nodes,
      Hello hello,
      long minRevision,
      long minLogIndex,
      int peerPort,
      Scope scope) {
    this(nodes, hello, minRevision, minLogIndex, peerPort, scope, false);
  }
}
