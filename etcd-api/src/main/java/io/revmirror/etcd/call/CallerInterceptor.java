package io.revmirror.etcd.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.service.StoreService;
import java.net.InetSocketAddress;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Authenticates each call and makes its {@link Caller} current. */
public final class CallerInterceptor implements ServerInterceptor {
  private static final Metadata.Key<String> REQUIRE_LEADER_HEADER =
      Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> REASON_HEADER =
      Metadata.Key.of("revmirror-reason", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<byte[]> UTF8_REASON_HEADER =
      Metadata.Key.of("revmirror-reason-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private static final Metadata.Key<String> USER_AGENT_HEADER =
      Metadata.Key.of("user-agent", Metadata.ASCII_STRING_MARSHALLER);

  private final StoreService store;

  public CallerInterceptor(StoreService store) {
    this.store = store;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> handler) {
    SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    Identity identity;
    try {
      identity = session == null ? Identity.LOOPBACK : CertificateIdentity.fromSession(session);
    } catch (SSLPeerUnverifiedException e) {
      return refuseConnection(call, String.valueOf(e.getMessage()));
    }
    Failure revocation = store.checkRevocation(identity);
    if (revocation != null) {
      return refuseConnection(call, revocation.message());
    }
    boolean requiresLeader = "true".equals(headers.get(REQUIRE_LEADER_HEADER));
    // A watch stream outlasts a failover, and checks the leader itself.
    boolean isUnary = call.getMethodDescriptor().getType().clientSendsOneMessage();
    if (requiresLeader && isUnary && store.getTopology().leaderId() == 0) {
      return refuseCall(call, EtcdErrors.NO_LEADER);
    }
    String reason = readReason(headers);
    if (!CommitOrigin.isValidReason(reason)) {
      return refuseCall(
          call,
          Status.INVALID_ARGUMENT.withDescription(
              "LIMIT_EXCEEDED: revmirror-reason exceeds "
                  + CommitOrigin.MAX_REASON_BYTES
                  + " bytes"));
    }
    Http2Call.getCurrent()
        .setUserAgent(Objects.requireNonNullElse(headers.get(USER_AGENT_HEADER), ""));
    InetSocketAddress address =
        (InetSocketAddress)
            Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    Endpoint endpoint = new Endpoint(address.getHostString(), address.getPort());
    String methodName = call.getMethodDescriptor().getFullMethodName();
    Runnable onDenied = () -> store.getAuditLog().logDenial(identity, endpoint, methodName);
    int connectionHash = Objects.hash(store.getNodeId(), address);
    Caller caller =
        new Caller(
            identity,
            endpoint,
            -1 - Integer.toUnsignedLong(connectionHash),
            requiresLeader,
            reason,
            onDenied);
    return Contexts.interceptCall(
        Context.current().withValue(Caller.CONTEXT_KEY, caller), call, headers, handler);
  }

  private static String readReason(Metadata headers) {
    byte[] bytes = headers.get(UTF8_REASON_HEADER);
    return bytes != null
        ? new String(bytes, UTF_8)
        : Objects.requireNonNullElse(headers.get(REASON_HEADER), "");
  }

  /** The client presents its current certificate only on a new connection. */
  private static <Q> ServerCall.Listener<Q> refuseConnection(ServerCall<Q, ?> call, String cause) {
    ServerCall.Listener<Q> listener =
        refuseCall(call, Status.UNAUTHENTICATED.withDescription(cause));
    Http2Call.getCurrent().closeConnection();
    return listener;
  }

  static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, Status status) {
    call.close(status, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
