package io.revmirror.cli.server;

import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.cli.monitoring.MonitoringServer;
import io.revmirror.etcd.EtcdServer;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Runs a node until it fails or the process is told to terminate. */
@Command(name = "server", description = "Run one store node in the foreground.")
public final class ServerCommand extends NodeCommand {
  @Override
  protected void run() throws IOException {
    NodeConfig config = createNodeConfig();
    TlsConfig tlsConfig = getTlsConfig();
    try (Environment environment = SystemEnvironment.create(tlsConfig);
        StoreNode node = StoreNode.start(config, environment)) {
      Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
      try (MonitoringServer _ =
              MonitoringServer.start(
                  selectEndpoint(httpEndpoint, config, ClusterLayout.HTTP_PORT_OFFSET),
                  node,
                  List.copyOf(config.members().values()),
                  tlsConfig);
          EtcdServer _ =
              EtcdServer.start(
                  selectEndpoint(etcdEndpoint, config, ClusterLayout.ETCD_PORT_OFFSET),
                  node.getService().join(),
                  environment,
                  tlsConfig)) {
        node.getTermination().join();
      }
    }
  }

  private static Endpoint selectEndpoint(
      @Nullable Endpoint option, NodeConfig config, int portOffset) {
    return option != null
        ? option
        : new Endpoint(config.listenEndpoint().host(), config.listenEndpoint().port() + portOffset);
  }
}
