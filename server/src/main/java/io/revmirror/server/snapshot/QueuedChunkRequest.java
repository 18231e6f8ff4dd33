package io.revmirror.server.snapshot;

import static java.util.Objects.requireNonNullElse;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.snapshot.ChunkRequest;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A chunk request that waits for the bandwidth budget. */
record QueuedChunkRequest(
    Connection connection,
    long requestId,
    ChunkRequest request,
    long arrivalNanos,
    Supplier<@Nullable Failure> accessCheck) {
  void sendReply(Message reply) {
    connection.send(requestId, requireNonNullElse(accessCheck.get(), reply));
  }

  /**
   * Returns where the requester serves chunks, or null if it does not. The host is the one that it
   * connected from, so a client cannot direct other mirrors to a third machine.
   */
  @Nullable Endpoint getPeerEndpoint() {
    return request.peerPort() == 0
        ? null
        : new Endpoint(connection.getRemoteEndpoint().host(), request.peerPort());
  }
}
