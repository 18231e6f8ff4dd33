package io.revmirror.server.service;

import static java.util.Objects.requireNonNull;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.admin.InitRequest;
import io.revmirror.protocol.cluster.FoundingProposal;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the {@link Hello} of each accepted connection, then treats it as a client or a peer. The
 * requests that form a cluster come without a {@code Hello}.
 */
public final class ConnectionAcceptor {
  /** The code with which a node that has no cluster id yet refuses other nodes. */
  public static final ErrorCode EMPTY_NODE_CODE = ErrorCode.PRECONDITION_FAILED;

  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionAcceptor.class);

  private final int nodeId;
  private volatile String startupPhase = "is starting";
  private volatile @Nullable StoreService service;
  private volatile @Nullable FormationHandler formation;

  public ConnectionAcceptor(int nodeId) {
    this.nodeId = nodeId;
  }

  public ConnectionHandler createHandler() {
    return new Handshake();
  }

  /**
   * Sets the cause, following "node N", with which connections are refused until {@link
   * #startServing}.
   *
   * @param formationHandler null once the node has a cluster id
   */
  public void setStartupPhase(String phase, @Nullable FormationHandler formationHandler) {
    formation = formationHandler;
    startupPhase = phase;
    LOGGER.info("Node {} {}", nodeId, phase);
  }

  public void startServing(StoreService startedService) {
    service = startedService;
  }

  private @Nullable Failure findRefusal(StoreService store, Hello hello, Identity identity) {
    Failure revocation = store.checkRevocation(identity);
    if (revocation != null) {
      return revocation;
    }
    // Precedes the version check: a node of any release needs this code to search for a successor.
    if ((hello.clusterId() != null || hello.kind() == Hello.Kind.PEER)
        && !store.getClusterId().equals(hello.clusterId())) {
      return new Failure(
          ErrorCode.CLUSTER_MISMATCH,
          "node %d belongs to cluster %s, not %s"
              .formatted(nodeId, store.getClusterId(), hello.clusterId()));
    }
    String versionRemedy = findVersionRemedy(hello, store.getRaft().getMinPeerVersion());
    if (versionRemedy != null) {
      return new Failure(
          ErrorCode.UNSUPPORTED_VERSION,
          "node %d does not support protocol version %d of %s; %s"
              .formatted(nodeId, hello.version(), hello.describeRelease(), versionRemedy));
    }
    return switch (hello.kind()) {
      case CLIENT -> null;
      case PEER ->
          hello.nodeId() == 0 || hello.nodeId() == nodeId
              ? new Failure(
                  ErrorCode.INVALID_REQUEST,
                  "node " + nodeId + " cannot have a peer with id " + hello.nodeId())
              : AccessPolicy.checkRole(identity, Role.NODE);
      case MIRROR ->
          new Failure(ErrorCode.INVALID_REQUEST, "this endpoint is a store node, not a mirror");
    };
  }

  private Failure refuseDuringStartup(Hello hello, Identity identity) {
    FormationHandler handler = formation;
    if (handler != null && hello.kind() == Hello.Kind.PEER && identity.hasRole(Role.NODE)) {
      handler.recordPeerHello(hello);
    }
    return new Failure(
        handler != null && hello.nodeId() != 0 ? EMPTY_NODE_CODE : ErrorCode.NOT_READY,
        "node " + nodeId + " " + startupPhase);
  }

  /** Returns the refusal, or null if the {@link FormationHandler} will reply. */
  private @Nullable Failure tryAcceptFormationRequest(
      Connection connection, long requestId, Message request) {
    Identity identity = connection.getIdentity();
    Failure denial =
        AccessPolicy.checkRole(identity, request instanceof InitRequest ? Role.ADMIN : Role.NODE);
    if (denial != null) {
      return denial;
    }
    FormationHandler handler = formation;
    if (handler == null) {
      StoreService store = service;
      String state = store == null ? startupPhase : "belongs to cluster " + store.getClusterId();
      return new Failure(ErrorCode.NOT_READY, "node " + nodeId + " " + state);
    }
    Consumer<Message> receiver = reply -> connection.send(requestId, reply);
    if (request instanceof FoundingProposal proposal) {
      handler.handleProposal(proposal, receiver);
    } else {
      handler.handleInit(receiver);
    }
    return null;
  }

  /** Returns null if the version of {@code hello} is supported. */
  private static @Nullable String findVersionRemedy(Hello hello, WireVersion minPeerVersion) {
    WireVersion version = hello.findWireVersion();
    if (hello.isNewer()) {
      return "upgrade the nodes first";
    }
    if (hello.kind() != Hello.Kind.PEER) {
      return version == null ? "upgrade this program to 0.5.0 or later" : null;
    }
    return version != null && version.isAtLeast(minPeerVersion)
        ? null
        : "upgrade node "
            + hello.nodeId()
            + (minPeerVersion == WireVersion.CURRENT ? " to 0.7.0" : " to 0.6.0");
  }

  private final class Handshake implements ConnectionHandler {

    private @Nullable ClientConnection client;
    private boolean hasFirstMessage;

    @Override
    public void onMessage(Connection connection, long requestId, Message message) {
      if (client != null) {
        client.handleRequest(requestId, message);
      } else if (!hasFirstMessage) {
        hasFirstMessage = true;

        Failure refusal = tryAccept(connection, requestId, message);
        if (refusal != null) {
          connection.send(requestId, refusal);
          connection.close();
        }
      }
    }

    /** Only the receiver can tell a slow upload from a half-open connection. */
    @Override
    public void onPartialMessage(Connection connection) {
      if (client != null) {
        connection.send(Connection.PUSH_REQUEST_ID, new Success());
      }
    }

    @Override
    public void onWritable(Connection connection) {
      if (client != null) {
        client.resumeWriting();
      }
    }

    @Override
    public void onClose(Connection connection, @Nullable Throwable cause) {

      if (client != null) {
        client.releaseResources();
      }
    }

    /** Returns the refusal, or null once the connection has been accepted. */
    private @Nullable Failure tryAccept(Connection connection, long requestId, Message message) {
      if (message instanceof InitRequest || message instanceof FoundingProposal) {
        return tryAcceptFormationRequest(connection, requestId, message);
      }
      if (!(message instanceof Hello hello)) {
        return new Failure(
            ErrorCode.INVALID_REQUEST,
            "the first message must be Hello, not " + message.getClass().getSimpleName());
      }
      StoreService store = service;
      if (store == null) {
        return refuseDuringStartup(hello, connection.getIdentity());
      }
      Failure refusal = findRefusal(store, hello, connection.getIdentity());
      if (refusal != null) {
        store.getAuditLog().logReply(connection, refusal);
        return refusal;
      }
      connection.setWireVersion(requireNonNull(hello.findWireVersion()));
      // A client is registered before the topology is read, so that it misses no change.
      if (hello.kind() == Hello.Kind.CLIENT) {
        client = store.getClients().registerClient(store, connection, hello.clientName());
      }
      connection.send(
          requestId,
          new Welcome(
              store.getClusterId(), nodeId, store.getTopology(), store.getRaft().getHistory()));
      if (client != null) {
        client.onAccepted();
      }
      if (hello.kind() == Hello.Kind.PEER) {
        store.getClients().recordPeerIdentity(hello.nodeId(), connection.getIdentity());
        store.getRaft().acceptPeer(hello.nodeId(), connection);
      }
      return null;
    }
  }
}
