package io.revmirror.bench.echo;

import io.revmirror.bench.system.SocketServer;
import io.revmirror.bench.system.SyncTimer;
import io.revmirror.protocol.Endpoint;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;

/** Sends the sync time of its disk on each new connection, then returns every byte it receives. */
public final class EchoServer {
  private EchoServer() {}

  /** Measures the disk of {@code directory} and starts to listen at {@code address}. */
  public static SocketServer startServer(Endpoint address, Path directory) throws IOException {
    long syncNanos = SyncTimer.measureSyncNanos(directory);
    return new SocketServer(
        address,
        socket -> {
          new DataOutputStream(socket.getOutputStream()).writeLong(syncNanos);
          socket.getInputStream().transferTo(socket.getOutputStream());
        });
  }
}
