package io.revmirror.protocol.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.resolver.HostsFileEntriesProvider;
import io.revmirror.protocol.Endpoint;
import java.io.File;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Resolves endpoints. Without TLS, only loopback addresses are allowed. Methods may block. */
public final class HostAddresses {
  /** Bounds the entries that one name adds to the JVM's cache. */
  private static final int MAX_VARIED_LETTER_COUNT = 10;

  private static final int CASE_BIT = 0x20;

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
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (InetAddress address : lookUpHost(endpoint.host())) {
      if (usesTls || address.isLoopbackAddress()) {
        addresses.add(
            new InetSocketAddress(withHostName(address, endpoint.host()), endpoint.port()));
      }
    }
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException(
          endpoint + " is not a loopback address, so it requires TLS");
    }
    return addresses;
  }

  /**
   * Returns {@code host} with the case of each letter inverted whose bit is set in {@code variant}.
   */
  static String varyCase(String host, long variant) {
    char[] characters = host.toCharArray();
    int letterCount = 0;
    for (int index = 0;
        index < characters.length && letterCount < MAX_VARIED_LETTER_COUNT;
        index++) {
      int lowerCase = characters[index] | CASE_BIT;
      if (lowerCase >= 'a' && lowerCase <= 'z' && ((variant >> letterCount++) & 1) == 1) {
        characters[index] = (char) (characters[index] ^ CASE_BIT);
      }
    }
    return new String(characters);
  }

  /**
   * The JVM caches each spelling of a name for 30 s, and only the application may change that. Host
   * names are case-insensitive, so a spelling that changes every second reaches the resolver again.
   * See journal/host-addresses.md.
   */
  private static List<InetAddress> lookUpHost(String host) throws UnknownHostException {
    List<InetAddress> listedAddresses = readHostsFile(host);
    if (!listedAddresses.isEmpty()) {
      return listedAddresses;
    }
    boolean isIpv6Literal = host.contains(":");
    String spelling =
        isIpv6Literal ? host : varyCase(host, NANOSECONDS.toSeconds(System.nanoTime()));
    try {
      return List.of(InetAddress.getAllByName(spelling));
    } catch (UnknownHostException _) {
      // musl and custom resolvers may match a name exactly.
      try {
        return List.of(InetAddress.getAllByName(host));
      } catch (UnknownHostException e) {
        // The message of a cached failure is the bare name.
        throw (UnknownHostException)
            new UnknownHostException("cannot resolve host " + host).initCause(e);
      }
    }
  }

  /** A JVM with {@code jdk.net.hosts.file} resolves from that file, and matches names exactly. */
  private static List<InetAddress> readHostsFile(String host) {
    String fileName = System.getProperty("jdk.net.hosts.file");
    if (fileName == null) {
      return List.of();
    }
    HostsFileEntriesProvider entries =
        HostsFileEntriesProvider.parser().parseSilently(new File(fileName), UTF_8);
    return Stream.of(entries.ipv4Entries(), entries.ipv6Entries())
        .flatMap(
            addresses -> addresses.getOrDefault(host.toLowerCase(Locale.ROOT), List.of()).stream())
        .toList();
  }

  /** Restores the spelling that error messages show. */
  private static InetAddress withHostName(InetAddress address, String host)
      throws UnknownHostException {
    if (address.getHostAddress().equals(host)) {
      return address;
    }
    return address instanceof Inet6Address scoped && scoped.getScopeId() != 0
        ? Inet6Address.getByAddress(host, address.getAddress(), scoped.getScopeId())
        : InetAddress.getByAddress(host, address.getAddress());
  }
}
