package io.revmirror.cli.cluster;

import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.DocumentReader;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.UsageException;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The identity and ports of a local cluster, stored as {@code cluster.json} in its directory. */
@JsonIncludeProperties({"cluster_id", "node_count", "base_port"})
public record ClusterLayout(UUID clusterId, int nodeCount, int basePort) {
  public static final int ETCD_PORT_OFFSET = 10;
  public static final int HTTP_PORT_OFFSET = 20;

  private static final String FILE_NAME = "cluster.json";
  private static final int MAX_NODE_COUNT = 9;
  private static final int PORT_BLOCK_SIZE = 30;

  /** Free blocks are chosen below the ephemeral ports, which start at 16384 on some systems. */
  private static final int MIN_FREE_BLOCK = 9_000 / PORT_BLOCK_SIZE;

  private static final int MAX_FREE_BLOCK = 16_000 / PORT_BLOCK_SIZE;

  /** Keeps the sockets reachable, because the garbage collector would close them. */
  private static final List<ServerSocket> BLOCK_RESERVATIONS = new CopyOnWriteArrayList<>();

  public ClusterLayout {
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new UsageException("node count " + nodeCount + " is outside 1.." + MAX_NODE_COUNT);
    }
    if (basePort < 1 || basePort > 65_500) {
      throw new UsageException("base port " + basePort + " is outside 1..65500");
    }
  }

  static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  static ClusterLayout readFrom(Path directory) throws IOException {
    return DocumentReader.readDocument(
        directory.resolve(FILE_NAME), Json.MAPPER.reader(), ClusterLayout.class);
  }

  void writeTo(Path directory) throws IOException {
    Files.writeString(
        directory.resolve(FILE_NAME),
        Json.toLine(this) + "\n",
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
  }

  /**
   * Returns the first port of a block of 30 loopback ports that are all free now. Its last port,
   * which no node uses, stays bound until this process exits, so that no other caller picks the
   * block while the nodes are starting or stopped.
   */
  public static int findFreeBasePort() {
    return ThreadLocalRandom.current()
        .ints(100, MIN_FREE_BLOCK, MAX_FREE_BLOCK)
        .map(block -> block * PORT_BLOCK_SIZE)
        .filter(ClusterLayout::tryReserveBlock)
        .findFirst()
        .orElseThrow(
            () -> new CommandException(ErrorCode.UNAVAILABLE, "found no free block of ports"));
  }

  void requireFreePorts() {
    for (int portOffset : List.of(0, ETCD_PORT_OFFSET, HTTP_PORT_OFFSET)) {
      for (Endpoint endpoint : getEndpointsAtOffset(portOffset)) {
        if (!isPortFree(endpoint.port())) {
          throw new CommandException(
              ErrorCode.UNAVAILABLE, endpoint + " is in use; choose another --base-port");
        }
      }
    }
  }

  public List<Integer> getNodeIds() {
    return IntStream.rangeClosed(1, nodeCount).boxed().toList();
  }

  public Map<Integer, Endpoint> getMembers() {
    Map<Integer, Endpoint> members = new TreeMap<>();
    getEndpoints().forEach(endpoint -> members.put(members.size() + 1, endpoint));
    return members;
  }

  public List<Endpoint> getEndpoints() {
    return getEndpointsAtOffset(0);
  }

  public List<Endpoint> getEtcdEndpoints() {
    return getEndpointsAtOffset(ETCD_PORT_OFFSET);
  }

  public List<Endpoint> getHttpEndpoints() {
    return getEndpointsAtOffset(HTTP_PORT_OFFSET);
  }

  private List<Endpoint> getEndpointsAtOffset(int portOffset) {
    return IntStream.range(0, nodeCount)
        .mapToObj(index -> new Endpoint("127.0.0.1", basePort + portOffset + index))
        .toList();
  }

  /** Reserves before it probes, because a probe could make the bind of a restarting node fail. */
  private static boolean tryReserveBlock(int basePort) {
    int lastPort = basePort + PORT_BLOCK_SIZE - 1;
    try {
      BLOCK_RESERVATIONS.add(new ServerSocket(lastPort, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return false;
    }
    return IntStream.range(basePort, lastPort).allMatch(ClusterLayout::isPortFree);
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
