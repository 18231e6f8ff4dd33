package io.revmirror.cli.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.monitoring.MonitoringServer;
import io.revmirror.etcd.EtcdServer;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.warmup.WritePathWarmUp;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs a node until it fails or the process is told to terminate. */
@Command(name = ServerCommand.NAME, description = "Run one store node in the foreground.")
public final class ServerCommand extends NodeCommand {
  public static final String NAME = "server";
  private static final int STOP_TIMEOUT_SECONDS = 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerCommand.class);

  @Option(
      names = "--cluster-id",
      paramLabel = "UUID",
      description = "The cluster that an empty node joins. Default: that of most other --members.")
  @Nullable UUID clusterId;

  private boolean isWarmUpStarted;

  /** Until there is a node to stop, a signal exits with 0. */
  public static void setStartupStopAction() {
    ShutdownDelay.setStopAction(() -> ExitCode.OK);
  }

  @Override
  protected boolean readsClusterIdFromFile() {
    return true;
  }

  @Override
  protected void run() throws IOException {
    setStartupStopAction();
    NodeConfig config =
        HostQuotas.configureNode(
            createNodeConfig().withClusterId(clusterId), memoryQuotaBytes, diskQuotaBytes);
    requireMemoryBacked(config.storage().markerDirectory());
    try (Environment environment = SystemEnvironment.create(getTlsConfig());
        StoreNode node = StoreNode.start(config, environment)) {
      ShutdownDelay.setStopAction(() -> stopNode(node));
      while (serveUntilStopped(node, config, environment)) {
        LOGGER.info("Restarting the etcd API and the monitoring server after a recovery");
      }
      node.getTermination().join();
    }
  }

  /** Returns whether the node has restarted. */
  private boolean serveUntilStopped(StoreNode node, NodeConfig config, Environment environment)
      throws IOException {
    CompletableFuture<Boolean> restart = node.getRestart();
    try (MonitoringServer _ =
            MonitoringServer.start(
                selectEndpoint(httpEndpoint, config, ClusterLayout.HTTP_PORT_OFFSET),
                node,
                List.copyOf(config.members().values()),
                environment);
        EtcdServer _ =
            EtcdServer.start(
                selectEndpoint(etcdEndpoint, config, ClusterLayout.ETCD_PORT_OFFSET),
                node.getService().join(),
                environment)) {
      if (!isWarmUpStarted) {
        isWarmUpStarted = true;
        logAotCacheUse();
        startWarmUp(environment);
      }
      return restart.join();
    }
  }

  /** A stalled disk blocks the termination. Exiting before it is as safe as SIGKILL. */
  private static int stopNode(StoreNode node) {
    try {
      var _ = node.closeAsync();
      node.getTermination().get(STOP_TIMEOUT_SECONDS, SECONDS);
      return ExitCode.OK;
    } catch (TimeoutException _) {
      ShutdownDelay.printWithTimeout(
          () -> LOGGER.error("The node did not stop within {} s", STOP_TIMEOUT_SECONDS));
      return ExitCode.SOFTWARE;
    } catch (ExecutionException | InterruptedException | RuntimeException e) {
      LOGGER.error("The node did not stop cleanly", e);
      return ExitCode.SOFTWARE;
    }
  }

  /** A JVM that rejects its AOT cache shares no classes at all. */
  private static void logAotCacheUse() {
    boolean hasCache =
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .anyMatch(option -> option.startsWith("-XX:AOTCache="))
            && System.getProperty("java.vm.info").contains("sharing");
    if (hasCache) {
      LOGGER.info("The AOT cache is in use");
    } else {
      LOGGER.warn(
          "No AOT cache matches these jars, this JVM and its options, so commits can stall for a"
              + " second when this node first leads. Run `revmirror archive-classes` and restart it.");
    }
  }

  private static void startWarmUp(Environment environment) {
    var _ =
        WritePathWarmUp.start(environment)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    LOGGER.warn("The write path is not warmed up", failure);
                  }
                });
  }

  /** On a disk, an old marker would survive a reboot and make an equally old log look current. */
  private static void requireMemoryBacked(Path markerDirectory) throws IOException {
    String fileSystemType = Files.getFileStore(Files.createDirectories(markerDirectory)).type();
    if (!List.of("tmpfs", "ramfs", "devtmpfs").contains(fileSystemType)) {
      throw new IllegalArgumentException(
          "--marker-dir %s is on a file system of type %s; it must be on a tmpfs"
              .formatted(markerDirectory, fileSystemType));
    }
  }

  private static Endpoint selectEndpoint(
      @Nullable Endpoint option, NodeConfig config, int portOffset) {
    return option != null
        ? option
        : new Endpoint(config.listenEndpoint().host(), config.listenEndpoint().port() + portOffset);
  }
}
