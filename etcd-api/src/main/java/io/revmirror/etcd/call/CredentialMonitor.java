package io.revmirror.etcd.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.TlsReloader;
import io.revmirror.server.service.StoreService;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Closes each connection when its certificate expires or its identity is revoked. After an expiry
 * its calls fail with {@code UNAVAILABLE}, so etcd clients reconnect and resume their watchers.
 */
public final class CredentialMonitor extends ServerTransportFilter {

  private static final long CHECK_INTERVAL_MILLIS = 1000;

  /** Lets the open calls of a revoked identity end with their own refusal. */
  private static final long ABORT_DELAY_MILLIS = 1500;

  private final StoreService store;
  private final Http2Transport transport;

  public CredentialMonitor(StoreService store, Http2Transport transport) {
    this.store = store;
    this.transport = transport;
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    SSLSession session = attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    Channel channel = transport.findChannel(attributes);
    if (session != null && channel != null) {
      try {
        Identity identity = CertificateIdentity.fromSession(session);
        scheduleAbort(
            channel, CertificateIdentity.getExpiryMillis(session) - System.currentTimeMillis());
        scheduleCheck(channel, identity);
      } catch (SSLPeerUnverifiedException _) {
        scheduleAbort(channel, ABORT_DELAY_MILLIS);
      }
    }
    return attributes;
  }

  private void scheduleCheck(Channel channel, Identity identity) {
    var _ =
        channel
            .eventLoop()
            .schedule(
                () -> checkRevocation(channel, identity), CHECK_INTERVAL_MILLIS, MILLISECONDS);
  }

  private void checkRevocation(Channel channel, Identity identity) {
    if (store.checkRevocation(identity) != null) {
      var _ = channel.close(); // gRPC sends GOAWAY, and waits for the open calls.
      scheduleAbort(channel, ABORT_DELAY_MILLIS);
    } else if (channel.isOpen()) {
      scheduleCheck(channel, identity);
    }
  }

  private static void scheduleAbort(Channel channel, long delayMillis) {
    Future<?> timer =
        channel
            .eventLoop()
            .schedule(() -> TlsReloader.abortChannel(channel), delayMillis, MILLISECONDS);
    var _ = channel.closeFuture().addListener(_ -> timer.cancel(false));
  }
}
