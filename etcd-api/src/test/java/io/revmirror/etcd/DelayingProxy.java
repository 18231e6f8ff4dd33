package io.revmirror.etcd;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.net.HostAndPort;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;

/** Forwards one TCP connection, and can buffer what its client sends. */
final class DelayingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final Socket server;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();
  private volatile Duration responseDelay = Duration.ZERO;
  private boolean isPaused;

  DelayingProxy(String serverAddress) throws IOException {
    HostAndPort address = HostAndPort.fromString(serverAddress);
    server = new Socket(address.getHost(), address.getPort());
    Thread.ofVirtual().start(this::forwardRequests);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Adds {@code delay} to the round trip. It must not decrease. */
  void setResponseDelay(Duration delay) {
    responseDelay = delay;
  }

  synchronized void setPaused(boolean isPaused) throws IOException {
    flushBuffer();
    this.isPaused = isPaused;
  }

  synchronized boolean isBuffered(String text) {
    return buffer.toString(ISO_8859_1).contains(text);
  }

  synchronized void flushBuffer() throws IOException {
    buffer.writeTo(server.getOutputStream());
    buffer.reset();
  }

  @Override
  public void close() throws IOException {
    delayer.shutdownNow();
    listener.close();
    server.close();
  }

  private void forwardRequests() {
    try (Socket client = listener.accept()) {
      Thread.ofVirtual().start(() -> forwardResponses(client));
      byte[] bytes = new byte[4096];
      for (int byteCount; (byteCount = client.getInputStream().read(bytes)) > 0; ) {
        appendBytes(bytes, byteCount);
      }
    } catch (IOException _) {
      // The test has closed the proxy.
    }
  }

  private void forwardResponses(Socket client) {
    try {
      byte[] bytes = new byte[4096];
      for (int byteCount; (byteCount = server.getInputStream().read(bytes)) > 0; ) {
        byte[] chunk = Arrays.copyOf(bytes, byteCount);
        var _ =
            delayer.schedule(
                () -> {
                  client.getOutputStream().write(chunk);
                  return null;
                },
                responseDelay.toNanos(),
                NANOSECONDS);
      }
    } catch (IOException | RejectedExecutionException _) {
      // The test has closed the proxy.
    }
  }

  private synchronized void appendBytes(byte[] bytes, int byteCount) throws IOException {
    buffer.write(bytes, 0, byteCount);
    if (!isPaused) {
      flushBuffer();
    }
  }
}
