package io.revmirror.systemtests.faults.testbed;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;

/**
 * TCP proxies between named processes on loopback. Thread-safe.
 *
 * <p>A blocked direction holds its bytes and its end of stream, as a silent network does, and
 * delivers them late unless the connection is reset first. Partitions may overlap.
 */
public final class ProxyNetwork implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Blocks what {@code senders} send to {@code receivers} and, unless one-way, the reverse. */
  public record Partition(Set<String> senders, Set<String> receivers, boolean isOneWay) {
    boolean blocksDirection(String sender, String receiver) {
      return (senders.contains(sender) && receivers.contains(receiver))
          || (!isOneWay && senders.contains(receiver) && receivers.contains(sender));
    }
  }

  /**
   * Holds each read of the directions that {@code links} names, for a time that depends on its
   * size.
   */
  public record Slowdown(Partition links, IntFunction<Duration> delayByByteCount) {}

  private record Pipe(String sender, String receiver, Socket input, Socket output) {}

  private final InetAddress loopback = InetAddress.getLoopbackAddress();
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final List<Partition> partitions = new CopyOnWriteArrayList<>();
  private final List<Slowdown> slowdowns = new CopyOnWriteArrayList<>();
  private final Set<Pipe> pipes = ConcurrentHashMap.newKeySet();

  /** Returns a port through which {@code client} reaches {@code server} at {@code serverPort}. */
  public int addProxy(String client, String server, int serverPort) {
    return addProxy(client, server, serverPort, new InetSocketAddress(loopback, 0));
  }

  int addProxy(String client, String server, int serverPort, InetSocketAddress listenAddress) {
    try {
      ServerSocket listener =
          new ServerSocket(listenAddress.getPort(), 0, listenAddress.getAddress());
      listeners.add(listener);
      startThread(
          () -> {
            while (true) {
              Socket clientSocket = listener.accept();
              startThread(() -> serveConnection(client, clientSocket, server, serverPort));
            }
          });
      return listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void addPartition(Partition partition) {
    partitions.add(partition);
  }

  public void removePartition(Partition partition) {
    partitions.remove(partition);
  }

  public void addSlowdown(Slowdown slowdown) {
    slowdowns.add(slowdown);
  }

  public void removeSlowdown(Slowdown slowdown) {
    slowdowns.remove(slowdown);
  }

  public void removeAllPartitions() {
    partitions.clear();
  }

  /** Closes the connections that cross {@code partition}, which discards the bytes they hold. */
  public void resetConnections(Partition partition) throws IOException {
    for (Pipe pipe : pipes) {
      if (partition.blocksDirection(pipe.sender(), pipe.receiver())) {
        pipe.output().close();
        pipe.input().close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    partitions.clear();
  }

  private void serveConnection(String client, Socket clientSocket, String server, int serverPort)
      throws IOException, InterruptedException {
    try (clientSocket;
        Socket serverSocket = new Socket(loopback, serverPort)) {
      Thread replies =
          startThread(() -> forwardBytes(new Pipe(server, client, serverSocket, clientSocket)));
      startThread(() -> forwardBytes(new Pipe(client, server, clientSocket, serverSocket))).join();
      replies.join();
    }
  }

  private void forwardBytes(Pipe pipe) throws IOException, InterruptedException {
    pipes.add(pipe);
    try {
      pipe.output().setTcpNoDelay(true);
      byte[] buffer = new byte[BUFFER_BYTES];
      int byteCount;
      while ((byteCount = pipe.input().getInputStream().read(buffer)) >= 0) {
        for (Slowdown slowdown : slowdowns) {
          if (slowdown.links().blocksDirection(pipe.sender(), pipe.receiver())) {
            Thread.sleep(slowdown.delayByByteCount().apply(byteCount));
          }
        }
        waitUntilUnblocked(pipe);
        pipe.output().getOutputStream().write(buffer, 0, byteCount);
      }
    } finally {
      waitUntilUnblocked(pipe);
      pipe.output().close();
      pipes.remove(pipe);
    }
  }

  private void waitUntilUnblocked(Pipe pipe) throws InterruptedException {
    while (partitions.stream()
        .anyMatch(partition -> partition.blocksDirection(pipe.sender(), pipe.receiver()))) {
      Thread.sleep(10);
    }
  }

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  private static Thread startThread(SocketTask task) {
    return Thread.ofPlatform()
        .name("proxy")
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException _) {
                // The task has closed its sockets, which tells both ends.
              }
            });
  }
}
