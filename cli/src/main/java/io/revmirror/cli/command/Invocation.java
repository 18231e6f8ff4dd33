package io.revmirror.cli.command;

import io.revmirror.client.Client;
import io.revmirror.client.ClientBuilder;
import io.revmirror.client.StoreClient;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root command: the options that every subcommand accepts, and the client they select. */
@Command(
    name = "revmirror",
    description = "A replicated, revisioned key-value store with indexed in-process mirrors.",
    synopsisSubcommandLabel = "COMMAND",
    // The launcher script dispatches these two.
    footer = {
      "  archive-classes      Prepare this installation for fast starts and failovers.",
      "  bench                Run a benchmark. It needs a source checkout."
    })
public final class Invocation implements AutoCloseable {

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(
      names = "--json",
      scope = ScopeType.INHERIT,
      description = "Print one JSON object on one line.")
  boolean isJson;

  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT,...",
      scope = ScopeType.INHERIT,
      description = "Store nodes. Default: $REVMIRROR_ENDPOINTS, or the local cluster.")
  @Nullable String endpoints;

  @Option(
      names = "--expected-cluster-id",
      paramLabel = "ID",
      scope = ScopeType.INHERIT,
      description =
          "Use only this cluster. Default: $REVMIRROR_EXPECTED_CLUSTER_ID, or that of most endpoints.")
  @Nullable String expectedClusterId;

  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "Directory with ca.pem, cert.pem and key.pem. Default: $REVMIRROR_TLS_DIR.")
  @Nullable String tlsDirectory;

  private final @Nullable Invocation shell;
  private @Nullable Client client;

  /** Creates the invocation of a process, which connects a {@link StoreClient} on first use. */
  public Invocation() {
    this.shell = null;
  }

  /** Creates the invocation for the lines of a shell, which all use {@code client}. */
  public Invocation(Invocation shell, Client client) {
    this.shell = shell;
    this.client = client;
  }

  public boolean isJson() {
    return isJson || (shell != null && shell.isJson);
  }

  public boolean isInShell() {
    return shell != null;
  }

  public List<Endpoint> getEndpoints() {
    String text = getConnectionOptions().endpoints;
    return Endpoint.parseList(
        text != null
            ? text
            : System.getenv().getOrDefault("REVMIRROR_ENDPOINTS", ClusterSelector.LOCAL_ENDPOINTS));
  }

  public @Nullable UUID getExpectedClusterId() {
    String option = getConnectionOptions().expectedClusterId;
    String text = option != null ? option : System.getenv("REVMIRROR_EXPECTED_CLUSTER_ID");
    try {
      return text == null ? null : UUID.fromString(text);
    } catch (IllegalArgumentException e) {
      throw new UsageException("the expected cluster id '" + text + "' is not a UUID", e);
    }
  }

  /** Applies the connection options to {@code builder}. */
  public <B extends ClientBuilder<B>> B configureBuilder(B builder) {
    return builder
        .endpoints(getEndpoints())
        .expectedClusterId(getExpectedClusterId())
        .tls(getTlsConfig());
  }

  public @Nullable TlsConfig getTlsConfig() {
    return getTlsConfig(null);
  }

  /** Uses the first that is set of the option, {@code configuredDirectory} and the variable. */
  public @Nullable TlsConfig getTlsConfig(@Nullable String configuredDirectory) {
    return Stream.of(
            getConnectionOptions().tlsDirectory,
            configuredDirectory,
            System.getenv("REVMIRROR_TLS_DIR"))
        .filter(Objects::nonNull)
        .findFirst()
        .map(directory -> TlsConfig.ofDirectory(requireDirectory(Path.of(directory))))
        .orElse(null);
  }

  private static Path requireDirectory(Path tlsDirectory) {
    if (!Files.isDirectory(tlsDirectory)) {
      throw new IllegalArgumentException("TLS directory " + tlsDirectory + " does not exist");
    }
    return tlsDirectory;
  }

  /** Returns the client, which this invocation owns and closes. */
  public Client getClient() {
    Invocation options = getConnectionOptions();
    if (client == null) {
      client = options.configureBuilder(StoreClient.builder()).connect();
    }
    return client;
  }

  private Invocation getConnectionOptions() {
    if (shell == null) {
      return this;
    }
    if (endpoints != null || expectedClusterId != null || tlsDirectory != null) {
      throw new IllegalArgumentException(
          "pass --endpoints, --expected-cluster-id and --tls-dir to the shell, not to a line in it");
    }
    return shell;
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }
}
