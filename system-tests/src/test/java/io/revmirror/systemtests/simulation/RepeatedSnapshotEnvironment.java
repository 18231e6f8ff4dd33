package io.revmirror.systemtests.simulation;

import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ManifestReply;
import io.revmirror.systemtests.ForwardingEnvironment;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Shows a download the store's chunks many times over, so that it is long but needs no memory. */
final class RepeatedSnapshotEnvironment extends ForwardingEnvironment {
  private final int repetitionCount;
  private int storedChunkCount;

  RepeatedSnapshotEnvironment(Environment delegate, int repetitionCount) {
    super(delegate);
    this.repetitionCount = repetitionCount;
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    ConnectionHandler translatingHandler = translateArguments(ConnectionHandler.class, handler);
    return translateArguments(Connection.class, super.connect(endpoint, loop, translatingHandler));
  }

  private <T> T translateArguments(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (arguments != null) {
                Arrays.asList(arguments).replaceAll(this::translateArgument);
              }
              return method.invoke(target, arguments);
            }));
  }

  private Object translateArgument(Object argument) {
    return switch (argument) {
      case ManifestReply reply ->
          new ManifestReply(
              repeatChunks(SnapshotManifest.decode(reply.bytes())).encode(), reply.isLeader());
      case ChunkRequest request ->
          new ChunkRequest(
              request.snapshotRevision(),
              request.chunkId() % storedChunkCount,
              request.startTimeMillis(),
              request.allowLeader(),
              request.peerPort(),
              request.allowRedirect());
      case null, default -> argument;
    };
  }

  private SnapshotManifest repeatChunks(SnapshotManifest stored) {
    storedChunkCount = stored.getChunkCount();
    return new SnapshotManifest(
        stored.clusterId(),
        stored.revision(),
        stored.historyHash(),
        stored.digest(),
        stored.catalog(),
        Collections.nCopies(repetitionCount, stored.chunks()).stream()
            .flatMap(List::stream)
            .toList(),
        stored.attachment());
  }
}
