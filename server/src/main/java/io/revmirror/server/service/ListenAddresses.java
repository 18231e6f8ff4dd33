package io.revmirror.server.service;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/** Applies the access rule of a node's main port to the ports of its protocol adapters. */
public final class ListenAddresses {
  private ListenAddresses() {}

  /** Returns the address to bind, which without TLS must be a loopback address. */
  public static InetSocketAddress resolveAddress(Endpoint endpoint, @Nullable TlsConfig tlsConfig)
      throws UnknownHostException {
    InetAddress address = InetAddress.getAllByName(endpoint.host())[0];
    if (tlsConfig == null && !address.isLoopbackAddress()) {
      throw new IllegalArgumentException(
          endpoint + " is not a loopback address, so it requires TLS");
    }
    return new InetSocketAddress(address, endpoint.port());
  }
}
