package io.revmirror.protocol.runtime;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsReloader;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLParameters;

/** The loaded certificates of a process. Handshake cryptography runs off the event loops. */
final class TlsContexts {
  private final TlsReloader reloader;
  private final SslContext serverContext;
  private final SslContext clientContext;
  private final Executor handshakeExecutor;

  TlsContexts(TlsReloader reloader, Executor handshakeExecutor) {
    this.reloader = reloader;
    this.serverContext = reloader.createServerContext(UnaryOperator.identity());
    this.clientContext = reloader.createClientContext();
    this.handshakeExecutor = handshakeExecutor;
  }

  SslHandler createServerHandler(Channel channel) {
    reloader.registerChannel(channel);
    return serverContext.newHandler(channel.alloc(), handshakeExecutor);
  }

  SslHandler createClientHandler(Channel channel, Endpoint server, boolean verifyHost) {
    reloader.registerChannel(channel);
    SslHandler handler =
        clientContext.newHandler(channel.alloc(), server.host(), server.port(), handshakeExecutor);
    if (!verifyHost) {
      SSLParameters parameters = handler.engine().getSSLParameters();
      // The engine ignores null here; the empty string is what turns the check off.
      parameters.setEndpointIdentificationAlgorithm("");
      handler.engine().setSSLParameters(parameters);
    }
    return handler;
  }
}
