package io.revmirror.cli.server;

import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.UsageException;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that takes the configuration of one node from its options and a configuration file. */
public abstract class NodeCommand extends Subcommand {
  private static final List<String> COMMAND_LINE_ONLY_KEYS =
      List.of("config", "help", "json", "endpoints", "expected-cluster-id");

  @Spec CommandSpec commandSpec;

  @Option(
      names = "--node-id",
      required = true,
      paramLabel = "ID",
      description = "This node's id in --members.")
  int nodeId;

  @Option(
      names = "--members",
      required = true,
      split = ",",
      paramLabel = "ID=HOST:PORT",
      description = "All nodes, this one included.")
  List<String> members;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Holds the log and checkpoints.")
  Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address to bind. Default: this node's entry in --members.")
  @Nullable Endpoint listenEndpoint;

  @Option(
      names = "--etcd-listen",
      paramLabel = "HOST:PORT",
      description = "Address of the etcd API. Default: the port of --listen plus 10.")
  @Nullable Endpoint etcdEndpoint;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description =
          "Address of metrics, health checks and the status page. Default: the port of --listen plus 20.")
  @Nullable Endpoint httpEndpoint;

  @Option(
      names = "--marker-dir",
      paramLabel = "DIR",
      description = "A memory-backed directory that a reboot clears. Default: /dev/shm.")
  @Nullable Path markerDirectory;

  @Option(
      names = "--max-history-bytes",
      paramLabel = "N",
      description = "Log kept for resuming mirrors. Default: 1 GiB.")
  @Nullable Long maxHistoryBytes;

  @Option(
      names = "--snapshot-bytes-per-second",
      paramLabel = "N",
      description = "Limit for serving snapshots and history. Default: what commits leave free.")
  @Nullable Long snapshotBytesPerSecond;

  @Option(
      names = "--max-commit-bytes",
      paramLabel = "N",
      description = "Limit on a commit with its index changes. Default: 2 MiB.")
  @Nullable Integer maxCommitBytes;

  @Option(
      names = "--memory-quota-bytes",
      paramLabel = "N",
      description = "Limit on rows and indexes. Default: 40%% of the memory outside the JVM.")
  @Nullable Long memoryQuotaBytes;

  @Option(
      names = "--disk-quota-bytes",
      paramLabel = "N",
      description = "Limit on the log and the newest checkpoint. Default: 40%% of the file system.")
  @Nullable Long diskQuotaBytes;

  private @Nullable ConfigFile configFile;

  /** Picocli asks for defaults after it has parsed all arguments, so options override the file. */
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A TOML file with these options as keys.")
  void loadConfigFile(@Nullable Path file) {
    if (file == null) {
      return;
    }
    List<String> validKeys =
        commandSpec.options().stream()
            .map(NodeCommand::getKey)
            .filter(key -> !COMMAND_LINE_ONLY_KEYS.contains(key))
            .sorted()
            .toList();
    try {
      configFile = new ConfigFile(file, validKeys);
    } catch (IOException e) {
      throw new ParameterException(commandSpec.commandLine(), "cannot read " + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(commandSpec.commandLine(), e.getMessage(), e);
    }
    commandSpec.defaultValueProvider(this::findDefaultValue);
  }

  /** Returns false for a command that creates a cluster, which must not reuse the file's id. */
  protected boolean readsClusterIdFromFile() {
    return false;
  }

  protected final NodeConfig createNodeConfig() {
    NodeConfig config = NodeConfig.createDefault(nodeId, parseMembers(), dataDirectory);
    if (listenEndpoint != null) {
      config = config.withListenEndpoint(listenEndpoint);
    }
    if (maxCommitBytes != null) {
      config = config.withCommit(config.commit().withMaxCommitBytes(maxCommitBytes));
    }
    return config.withStorage(configureStorage(config.storage()));
  }

  protected final @Nullable TlsConfig getTlsConfig() {
    String directory = configFile == null ? null : configFile.findPath("tls-dir");
    return getInvocation().getTlsConfig(directory);
  }

  private StorageConfig configureStorage(StorageConfig defaults) {
    StorageConfig storage = defaults;
    if (markerDirectory != null) {
      storage = storage.withMarkerDirectory(markerDirectory);
    }
    if (maxHistoryBytes != null) {
      storage = storage.withMaxHistoryBytes(maxHistoryBytes);
    }
    if (snapshotBytesPerSecond != null) {
      storage = storage.withSnapshotBytesPerSecond(snapshotBytesPerSecond);
    }
    return storage;
  }

  private Map<Integer, Endpoint> parseMembers() {
    Map<Integer, Endpoint> endpoints = new TreeMap<>();
    for (String member : members) {
      String[] parts = member.split("=", 2);
      if (parts.length != 2 || !parts[0].strip().matches("[1-9]\\d{0,8}")) {
        throw new UsageException(
            "member '" + member + "' is not of the form ID=HOST:PORT with a positive ID");
      }
      Endpoint endpoint = Endpoint.parse(parts[1]);
      if (endpoints.containsValue(endpoint)
          || endpoints.put(Integer.valueOf(parts[0].strip()), endpoint) != null) {
        throw new UsageException("member '" + member + "' repeats an id or an endpoint");
      }
    }
    return endpoints;
  }

  private @Nullable String findDefaultValue(ArgSpec argument) {
    if (configFile == null
        || !(argument instanceof OptionSpec option)
        || (getKey(option).equals("cluster-id") && !readsClusterIdFromFile())) {
      return null;
    }
    return option.type() == Path.class
        ? configFile.findPath(getKey(option))
        : configFile.findValue(getKey(option));
  }

  private static String getKey(OptionSpec option) {
    return option.longestName().substring("--".length());
  }
}
