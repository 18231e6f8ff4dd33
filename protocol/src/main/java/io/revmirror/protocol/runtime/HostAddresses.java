package io.revmirror.protocol.runtime;

import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;

/** Resolves endpoints. Without TLS, only loopback addresses are allowed. Methods may block. */
public final class HostAddresses {
  private HostAddresses() {}

  /**
   * Returns the first address of {@code endpoint} that belongs to this machine, or else the first.
   */
  public static InetSocketAddress resolveListenAddress(Endpoint endpoint, boolean usesTls)
      throws IOException {
    List<InetSocketAddress> candidates = resolveAddresses(endpoint, usesTls);
    for (InetSocketAddress candidate : candidates) {
      if (candidates.size() == 1
          || candidate.getAddress().isLoopbackAddress()
          || NetworkInterface.getByInetAddress(candidate.getAddress()) != null) {
        return candidate;
      }
    }
    return candidates.getFirst();
  }

  static List<InetSocketAddress> resolveAddresses(Endpoint endpoint, boolean usesTls)
      throws UnknownHostException {
    InetAddress[] resolved;
    try {
      resolved = InetAddress.getAllByName(endpoint.host());
    } catch (UnknownHostException e) {
      // The message of a cached failure is the bare name.
      throw (UnknownHostException)
          new UnknownHostException("cannot resolve host " + endpoint.host()).initCause(e);
    }
    List<InetSocketAddress> addresses =
        Arrays.stream(resolved)
            .filter(address -> usesTls || address.isLoopbackAddress())
            .map(address -> new InetSocketAddress(address, endpoint.port()))
            .toList();
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException(
          endpoint + " is not a loopback address, so it requires TLS");
    }
    return addresses;
  }
}
