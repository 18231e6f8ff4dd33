package io.revmirror.client.internal.peer;

import static java.util.Objects.requireNonNull;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.snapshot.ChunkRequest;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One connection from another mirror. {@link SpoolService} checks its access to each chunk. */
final class PeerConnectionHandler implements ConnectionHandler {
  private final SpoolService service;
  private final Function<Identity, @Nullable Failure> revocationCheck;
  private @Nullable UUID clusterId;

  PeerConnectionHandler(
      SpoolService service, Function<Identity, @Nullable Failure> revocationCheck) {
    this.revocationCheck = revocationCheck;
    this.service = service;
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message) {
    Failure refusal = revocationCheck.apply(connection.getIdentity());
    if (refusal != null) {
      refuseConnection(connection, requestId, refusal.code(), refusal.message());
    } else if (message instanceof Hello hello) {
      handleHello(connection, requestId, hello);
    } else if (clusterId != null && message instanceof ChunkRequest request) {
      service.handleRequest(connection, requestId, clusterId, request);
    } else {
      refuseConnection(
          connection, requestId, ErrorCode.INVALID_REQUEST, "expected Hello, then ChunkRequest");
    }
  }

  private void handleHello(Connection connection, long requestId, Hello hello) {
    UUID requestedClusterId = hello.clusterId();
    if (hello.version() != Hello.MIRROR_PROTOCOL_VERSION) {
      refuseConnection(
          connection,
          requestId,
          ErrorCode.UNSUPPORTED_VERSION,
          "protocol version is " + hello.version() + ", expected " + Hello.MIRROR_PROTOCOL_VERSION);
    } else if (hello.kind() != Hello.Kind.MIRROR || requestedClusterId == null) {
      refuseConnection(
          connection,
          requestId,
          ErrorCode.INVALID_REQUEST,
          "this endpoint is a mirror, not a store node");
    } else {
      clusterId = requestedClusterId;
      connection.setWireVersion(requireNonNull(hello.findWireVersion()));
      connection.send(requestId, new Welcome(requestedClusterId, 0, new Topology(0, 0, List.of())));
    }
  }

  private static void refuseConnection(
      Connection connection, long requestId, ErrorCode code, String message) {
    connection.send(requestId, new Failure(code, message));
    connection.close();
  }
}
