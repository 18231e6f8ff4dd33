package io.revmirror.bench.system;

import io.revmirror.protocol.Endpoint;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Serves each accepted connection on a thread of its own, and closes it afterward. */
public final class SocketServer implements Closeable {
  private static final int ACCEPT_BACKLOG = 4096;

  private final ServerSocket listener;

  public SocketServer(Endpoint address, Tasks.ItemTask<Socket> handler) throws IOException {
    listener = openListener(address);
    startThread(() -> acceptConnections(handler));
  }

  public static ServerSocket openListener(Endpoint address) throws IOException {
    return new ServerSocket(
        address.port(), ACCEPT_BACKLOG, InetAddress.getAllByName(address.host())[0]);
  }

  /** Runs {@code task}, which closes its sockets when it fails, on a daemon thread. */
  public static void startThread(Tasks.Task task) {
    Thread.ofPlatform()
        .name("bench-socket")
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (Exception socketClosed) {
                // The other side learns of the failure from the closed socket.
              }
            });
  }

  public Endpoint getEndpoint() {
    return new Endpoint(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  private void acceptConnections(Tasks.ItemTask<Socket> handler) throws IOException {
    while (true) {
      Socket socket = listener.accept();
      startThread(
          () -> {
            try (socket) {
              socket.setTcpNoDelay(true);
              handler.run(socket);
            }
          });
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
