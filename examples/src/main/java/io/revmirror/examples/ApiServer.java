package io.revmirror.examples;

import com.sun.net.httpserver.HttpServer;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;

/** An API server on a mirror. It authenticates nobody, so it listens on loopback only. */
public final class ApiServer implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int MAX_DEVICES_PER_OWNER = 500;

  private final HttpServer httpServer;

  ApiServer(Mirror mirror, int port, int maxDevicesPerOwner) throws IOException {
    FleetService service = new FleetService(mirror, maxDevicesPerOwner);
    service.createIndexes();
    httpServer =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), port),
            0,
            "/",
            new ApiHandler(service));
    httpServer.setExecutor(Thread::startVirtualThread);
    httpServer.start();
  }

  /** Runs a server until the process is stopped. */
  public static void main(String[] arguments) throws IOException {
    if (arguments.length < 2) {
      System.err.println("Usage: ApiServer STORE_ENDPOINTS HTTP_PORT [KEYSPACE...]");
      System.exit(2);
    }
    MirrorBuilder builder = Mirror.builder().endpoints(arguments[0]);
    if (arguments.length > 2) {
      builder.keyspaces(List.of(arguments).subList(2, arguments.length));
    }
    Mirror mirror = builder.connect();
    Runtime.getRuntime().addShutdownHook(new Thread(mirror::close));
    ApiServer server = new ApiServer(mirror, Integer.parseInt(arguments[1]), MAX_DEVICES_PER_OWNER);
    System.out.println("Listening on " + server.getUri());
  }

  URI getUri() {
    return URI.create("http://" + HOST + ":" + httpServer.getAddress().getPort());
  }

  @Override
  public void close() {
    httpServer.stop(0);
  }
}
