package io.revmirror.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.revmirror.cli.command.Subcommand;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts and stops a {@link LocalCluster}. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine.",
    subcommands = {ClusterCommand.StartCommand.class, ClusterCommand.StopCommand.class})
public final class ClusterCommand {
  private ClusterCommand() {}

  record Result(List<String> endpoints, List<String> etcdEndpoints, List<String> httpEndpoints) {
    static Result fromLayout(ClusterLayout layout) {
      return new Result(
          toStrings(layout.getEndpoints()),
          toStrings(layout.getEtcdEndpoints()),
          toStrings(layout.getHttpEndpoints()));
    }

    private static List<String> toStrings(List<Endpoint> endpoints) {
      return endpoints.stream().map(Endpoint::toString).toList();
    }
  }

  abstract static class DirectoryCommand extends Subcommand {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's directory.")
    Path directory;

    @Option(names = "--node", paramLabel = "N", description = "Act on this node only.")
    @Nullable Integer nodeId;
  }

  @Command(
      name = "start",
      description = "Start the nodes that are not running. The first start formats the cluster.")
  static final class StartCommand extends DirectoryCommand {
    private static final int DEFAULT_NODE_COUNT = 5;

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Default: 5.")
    @Nullable Integer nodeCount;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The port of node 1. Default: 7400.")
    @Nullable Integer basePort;

    @Override
    protected void run() throws IOException {
      if (getInvocation().getTlsConfig() != null) {
        throw new IllegalArgumentException(
            "a local cluster has no TLS; unset --tls-dir and REVMIRROR_TLS_DIR, or use the server command");
      }
      LocalCluster cluster = openOrCreateCluster();
      cluster.detachProcesses();
      if (nodeId == null) {
        cluster.startAll();
      } else {
        cluster.startNode(nodeId);
      }
      Result result = Result.fromLayout(cluster.getLayout());
      printResult(
          result,
          "endpoints    %s%netcd API     %s%nstatus page  http://%s/"
              .formatted(
                  String.join(",", result.endpoints()),
                  String.join(",", result.etcdEndpoints()),
                  result.httpEndpoints().getFirst()));
    }

    private LocalCluster openOrCreateCluster() throws IOException {
      if (!ClusterLayout.existsIn(directory)) {
        return LocalCluster.create(
            directory,
            requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT),
            requireNonNullElse(basePort, Endpoint.DEFAULT_PORT));
      }
      LocalCluster cluster = LocalCluster.open(directory);
      requireUnchanged("--nodes", nodeCount, cluster.getLayout().nodeCount());
      requireUnchanged("--base-port", basePort, cluster.getLayout().basePort());
      return cluster;
    }

    private void requireUnchanged(String option, @Nullable Integer value, int storedValue) {
      if (value != null && value != storedValue) {
        throw new IllegalArgumentException(
            "%s was created with %s %d, not %d".formatted(directory, option, storedValue, value));
      }
    }
  }

  @Command(name = "stop", description = "Stop the nodes and keep their data.")
  static final class StopCommand extends DirectoryCommand {
    @Override
    protected void run() throws IOException {
      LocalCluster cluster = LocalCluster.open(directory);
      if (nodeId == null) {
        cluster.stopAll();
      } else {
        cluster.stopNode(nodeId);
      }
      printResult(
          Result.fromLayout(cluster.getLayout()),
          nodeId == null ? "stopped all nodes" : "stopped node " + nodeId);
    }
  }
}
