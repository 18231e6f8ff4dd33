package io.revmirror.protocol.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolNegotiator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSessionContext;

/**
 * Delegates to a context with the latest credentials. Replacing the whole context also discards its
 * sessions, whose resumption would carry an old certificate into a new connection.
 */
final class ReloadingSslContext extends SslContext {
  private final Function<TlsCredentials, SslContextBuilder> builderFactory;
  private volatile SslContext delegate;

  ReloadingSslContext(
      TlsCredentials credentials, Function<TlsCredentials, SslContextBuilder> builderFactory) {
    this.builderFactory = builderFactory;
    delegate = buildContext(credentials);
  }

  void installCredentials(TlsCredentials credentials) {
    delegate = buildContext(credentials);
  }

  private SslContext buildContext(TlsCredentials credentials) {
    try {
      return builderFactory.apply(credentials).build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot use the TLS files: " + e.getMessage(), e);
    }
  }

  @Override
  public boolean isClient() {
    return delegate.isClient();
  }

  @Override
  public List<String> cipherSuites() {
    return delegate.cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // The abstract method has a deprecated return type.
  public ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return delegate.applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return delegate.newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return delegate.newEngine(allocator, peerHost, peerPort);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return delegate.sessionContext();
  }
}
