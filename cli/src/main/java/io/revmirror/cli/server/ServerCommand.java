package io.revmirror.cli.server;

import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.cli.monitoring.MonitoringServer;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a node until it fails or the process is told to terminate. */
@Command(name = "server", description = "Run one store node in the foreground.")
public final class ServerCommand extends NodeCommand {
  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description =
          "Address for metrics, health checks and the status page. Default: the port of --listen plus 20.")
  @Nullable Endpoint httpEndpoint;

  @Override
  protected void run() throws IOException {
    NodeConfig config = createNodeConfig();
    try (Environment environment = SystemEnvironment.create(getTlsConfig());
        StoreNode node = StoreNode.start(config, environment);
        MonitoringServer _ = startMonitoring(config, node)) {
      Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
      node.getTermination().join();
    }
  }

  private MonitoringServer startMonitoring(NodeConfig config, StoreNode node) throws IOException {
    Endpoint listenEndpoint = config.listenEndpoint();
    Endpoint endpoint =
        httpEndpoint != null
            ? httpEndpoint
            : new Endpoint(
                listenEndpoint.host(), listenEndpoint.port() + ClusterLayout.HTTP_PORT_OFFSET);
    return MonitoringServer.start(
        endpoint, node, List.copyOf(config.members().values()), getTlsConfig());
  }
}
