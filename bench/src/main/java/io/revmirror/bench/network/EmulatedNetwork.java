package io.revmirror.bench.network;

import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.system.SocketServer;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A proxy in this process between each pair of local nodes, and each worker and node. */
public final class EmulatedNetwork {
  private final Map<String, MachineLink> linksByMachine = new ConcurrentHashMap<>();

  public MachineLink getNodeLink(int nodeId) {
    return linksByMachine.computeIfAbsent("node " + nodeId, _ -> new MachineLink());
  }

  public MachineLink getWorkerLink(WorkerRole role, int roleIndex) {
    return linksByMachine.computeIfAbsent(role + " " + roleIndex, _ -> new MachineLink());
  }

  /** Routes the connections within a {@code cluster} that has not started through proxies. */
  public void insertPeerProxies(TargetCluster cluster, ResourceStack resources) {
    cluster.routePeerConnections(
        (fromNodeId, toNodeId, endpoint) ->
            openProxy(getNodeLink(fromNodeId), getNodeLink(toNodeId), endpoint, resources));
  }

  /** Returns the endpoints at which {@code client} reaches {@code nodeEndpoints}, in node order. */
  public String insertClientProxies(
      MachineLink client, String nodeEndpoints, ResourceStack resources) {
    List<Endpoint> nodes = Endpoint.parseList(nodeEndpoints);
    return IntStream.range(0, nodes.size())
        .mapToObj(
            index ->
                openProxy(client, getNodeLink(index + 1), nodes.get(index), resources).toString())
        .collect(Collectors.joining(","));
  }

  private static Endpoint openProxy(
      MachineLink client, MachineLink server, Endpoint endpoint, ResourceStack resources) {
    Tasks.ItemTask<Socket> forwardConnection =
        clientSocket -> {
          try (Socket serverSocket =
              new Socket(InetAddress.getLoopbackAddress(), endpoint.port())) {
            serverSocket.setTcpNoDelay(true);
            SocketServer.startThread(
                new ProxyStream(serverSocket, server, clientSocket, client)::forwardBytes);
            new ProxyStream(clientSocket, client, serverSocket, server).forwardBytes();
          }
        };
    try {
      return resources
          .addResource(new SocketServer(new Endpoint(endpoint.host(), 0), forwardConnection))
          .getEndpoint();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
