package io.revmirror.bench.failover;

import io.revmirror.bench.system.Tasks;
import io.revmirror.protocol.Endpoint;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;

/**
 * Forwards loopback connections. While blocked it holds bytes and closes, as a silent network does.
 */
final class TcpProxy implements Closeable {
  private static final int BUFFER_BYTES = 64 * 1024;

  private final InetAddress host = InetAddress.getLoopbackAddress();
  private final ServerSocket listener;
  private final int targetPort;
  private volatile CountDownLatch unblocked = new CountDownLatch(0);

  TcpProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    listener = new ServerSocket(0, 0, host);
    startThread(this::acceptConnections);
  }

  Endpoint getEndpoint() {
    return new Endpoint(host.getHostAddress(), listener.getLocalPort());
  }

  void setBlocked(boolean isBlocked) {
    if (isBlocked) {
      unblocked = new CountDownLatch(1);
    } else {
      unblocked.countDown();
    }
  }

  private void acceptConnections() throws IOException {
    while (true) {
      Socket source = listener.accept();
      startThread(
          () -> {
            try (source;
                Socket target = new Socket(host, targetPort)) {
              startThread(() -> forwardBytes(target, source));
              forwardBytes(source, target);
            }
          });
    }
  }

  private void forwardBytes(Socket source, Socket target) throws IOException, InterruptedException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[BUFFER_BYTES];
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        unblocked.await();
        if (byteCount < 0) {
          return;
        }
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    }
  }

  private static void startThread(Tasks.Task task) {
    Thread.ofPlatform()
        .name("bench-proxy")
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (Exception socketClosed) {
                // The task has closed its sockets, which is how both nodes learn of the failure.
              }
            });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    setBlocked(false);
  }
}
