package io.revmirror.cli.server;

import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Runs a node until it fails or the process is told to terminate. */
@Command(name = "server", description = "Run one store node in the foreground.")
public final class ServerCommand extends NodeCommand {
  @Override
  protected void run() throws IOException {
    NodeConfig config = createNodeConfig();
    try (Environment environment = SystemEnvironment.create(getTlsConfig());
        StoreNode node = StoreNode.start(config, environment)) {
      Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
      node.getTermination().join();
    }
  }
}
