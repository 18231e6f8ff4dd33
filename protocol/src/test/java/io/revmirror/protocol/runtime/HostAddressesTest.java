package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Endpoint;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostAddressesTest {
  private static final Endpoint ENDPOINT = new Endpoint("store-1.revmirror.test", 7400);

  /** The child JVM caches successes and failures forever. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesANameThatAppearsAndThenChangesItsAddress(
      boolean usesHostsFile, @TempDir Path directory) throws Exception {
    if (!usesHostsFile) {
      Files.writeString(
          Files.createDirectories(directory.resolve("META-INF/services"))
              .resolve(InetAddressResolverProvider.class.getName()),
          CaseInsensitiveResolver.class.getName());
    }
    Path hostsFile = Files.createFile(directory.resolve("hosts"));
    Path securityFile =
        Files.writeString(
            directory.resolve("java.security"),
            "networkaddress.cache.ttl=-1\nnetworkaddress.cache.negative.ttl=-1\n");
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                (usesHostsFile ? "-Djdk.net.hosts.file=" : "-Dunused=") + hostsFile,
                "-Djava.security.properties=" + securityFile,
                "-cp",
                System.getProperty("java.class.path") + File.pathSeparator + directory,
                ResolvingProgram.class.getName(),
                hostsFile.toString())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(child.waitFor(60, SECONDS)).as("the child has resolved each address").isTrue();
      assertThat(child.inputReader().lines()).containsSubsequence("", "127.0.0.2", "127.0.0.3");
    } finally {
      child.destroyForcibly();
    }
  }

  @Test
  void spellingsAreDistinctAndEqualWithoutCase() {
    List<String> spellings =
        LongStream.range(0, 2048)
            .mapToObj(variant -> HostAddresses.varyCase("Store_1-ü.revmirror.test", variant))
            .distinct()
            .toList();

    assertThat(spellings)
        .hasSize(1024)
        .allMatch(spelling -> spelling.matches("(?i)store_1-ü\\.revmirror\\.test"));
    assertThat(HostAddresses.varyCase("127.0.0.1", -1)).isEqualTo("127.0.0.1");
  }

  /** Matches names as DNS does, behind the JVM's cache. */
  public static final class CaseInsensitiveResolver extends InetAddressResolverProvider
      implements InetAddressResolver {
    private static volatile String currentAddress = "";

    @Override
    public InetAddressResolver get(Configuration configuration) {
      return this;
    }

    @Override
    public String name() {
      return "test";
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
        throws UnknownHostException {
      if (currentAddress.isEmpty() || !host.equalsIgnoreCase(ENDPOINT.host())) {
        throw new UnknownHostException(host);
      }
      return Stream.of(InetAddress.ofLiteral(currentAddress));
    }

    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
      throw new UnknownHostException();
    }
  }

  static final class ResolvingProgram {
    private ResolvingProgram() {}

    static void main(String[] arguments) throws IOException, InterruptedException {
      System.out.println(resolveAddress());
      for (String address : List.of("127.0.0.2", "127.0.0.3")) {
        Files.writeString(Path.of(arguments[0]), address + " " + ENDPOINT.host() + "\n");
        CaseInsensitiveResolver.currentAddress = address;
        while (!resolveAddress().equals(address)) {
          Thread.sleep(20);
        }
        System.out.println(address);
      }
    }

    private static String resolveAddress() {
      try {
        return HostAddresses.resolveAddresses(ENDPOINT, /* usesTls= */ false)
            .getFirst()
            .getAddress()
            .getHostAddress();
      } catch (UnknownHostException _) {
        return "";
      }
    }
  }
}
