package io.revmirror.bench.echo;

import io.revmirror.bench.report.Progress;
import io.revmirror.bench.system.SocketServer;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs an {@link EchoServer} on a store machine. */
@Command(
    name = "echo",
    description = "Serve a TCP echo for a scenario's --echo-endpoints until this process is ended.")
public final class EchoCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The address to serve.")
  private String listenAddress = "";

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description = "A directory on the store's disk, in which the sync time is measured.")
  private Path directory = Path.of(".");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (SocketServer server = EchoServer.startServer(Endpoint.parse(listenAddress), directory)) {
      Progress.printLine("serving the echo at " + server.getEndpoint());
      Thread.currentThread().join();
      return 0;
    }
  }
}
