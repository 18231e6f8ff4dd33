package io.revmirror.etcd.call;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.service.StoreService;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Authenticates each call and makes its {@link Caller} current. */
public final class CallerInterceptor implements ServerInterceptor {
  private static final Metadata.Key<String> REQUIRE_LEADER_HEADER =
      Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER);

  private final StoreService store;

  public CallerInterceptor(StoreService store) {
    this.store = store;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> handler) {
    SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    Identity identity;
    long expiryMillis;
    try {
      identity = session == null ? Identity.LOOPBACK : CertificateIdentity.fromSession(session);
      expiryMillis =
          session == null ? Long.MAX_VALUE : CertificateIdentity.getExpiryMillis(session);
    } catch (SSLPeerUnverifiedException e) {
      return refuseCall(call, Status.UNAUTHENTICATED.withDescription(e.getMessage()));
    }
    Failure revocation = store.checkRevocation(identity);
    if (revocation != null) {
      return refuseCall(call, Status.UNAUTHENTICATED.withDescription(revocation.message()));
    }
    boolean requiresLeader = "true".equals(headers.get(REQUIRE_LEADER_HEADER));
    if (requiresLeader && store.getTopology().leaderId() == 0) {
      return refuseCall(call, EtcdErrors.NO_LEADER);
    }
    int connectionHash =
        Objects.hash(store.getNodeId(), call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    Caller caller =
        new Caller(
            identity, expiryMillis, -1 - Integer.toUnsignedLong(connectionHash), requiresLeader);
    return Contexts.interceptCall(
        Context.current().withValue(Caller.CONTEXT_KEY, caller), call, headers, handler);
  }

  static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, Status status) {
    call.close(status, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
