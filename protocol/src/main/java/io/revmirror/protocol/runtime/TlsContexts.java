package io.revmirror.protocol.runtime;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** The loaded certificates of a process. Handshake cryptography runs off the event loops. */
final class TlsContexts {
  private final SslContext serverContext;
  private final SslContext clientContext;
  private final Executor handshakeExecutor;

  TlsContexts(TlsConfig config, Executor handshakeExecutor) {
    try {
      this.serverContext = config.createServerContextBuilder().build();
      this.clientContext = config.createClientContextBuilder().build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot load " + config + ": " + e.getMessage(), e);
    }
    this.handshakeExecutor = handshakeExecutor;
  }

  SslHandler createServerHandler(Channel channel) {
    return serverContext.newHandler(channel.alloc(), handshakeExecutor);
  }

  SslHandler createClientHandler(Channel channel, Endpoint server, boolean verifyHost) {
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
