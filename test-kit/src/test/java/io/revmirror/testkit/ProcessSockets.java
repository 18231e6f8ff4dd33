package io.revmirror.testkit;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.Network;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** The listeners and connections of one process. */
final class ProcessSockets implements Network {
  private record Acceptor(
      List<EventLoop> loops, Function<Connection, ConnectionHandler> handlerFactory) {}

  private static final int EPHEMERAL_PORT = 50_000;

  private final SimulatedProcess process;
  private final Map<Integer, Acceptor> acceptors = new HashMap<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();

  ProcessSockets(SimulatedProcess process) {
    this.process = process;
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    SimulatedConnection connection = addConnection(endpoint, loop);
    connection.startConnecting(handler);
    return connection;
  }

  @Override
  public Connection connectToMirror(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    return connect(endpoint, loop, handler);
  }

  @Override
  public Listener listen(
      Endpoint endpoint,
      List<EventLoop> loops,
      Function<Connection, ConnectionHandler> handlerFactory) {
    int port = endpoint.port() == 0 ? EPHEMERAL_PORT + acceptors.size() : endpoint.port();
    if (acceptors.putIfAbsent(port, new Acceptor(loops, handlerFactory)) != null) {
      throw new UncheckedIOException(new BindException(endpoint + " is in use"));
    }
    return new Listener() {
      @Override
      public Endpoint getEndpoint() {
        return new Endpoint(endpoint.host(), port);
      }

      @Override
      public void close() {
        acceptors.remove(port);
      }
    };
  }

  /** Returns the accepted side of {@code client}, or null if nothing listens on its port. */
  SimulatedConnection acceptConnection(SimulatedConnection client, String clientHost) {
    Acceptor acceptor = acceptors.get(client.getRemoteEndpoint().port());
    if (acceptor == null) {
      return null;
    }
    EventLoop loop = process.scheduler.drawElement(acceptor.loops());
    if (((SimulatedEventLoop) loop).isClosing()) {
      return null;
    }
    SimulatedConnection connection = addConnection(new Endpoint(clientHost, EPHEMERAL_PORT), loop);
    connection.openAccepted(client, acceptor.handlerFactory());
    return connection;
  }

  List<SimulatedConnection> getConnections() {
    return List.copyOf(connections);
  }

  void closeConnections(Predicate<SimulatedConnection> filter) {
    getConnections().stream().filter(filter).forEach(SimulatedConnection::close);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  private SimulatedConnection addConnection(Endpoint remoteEndpoint, EventLoop loop) {
    SimulatedConnection connection = new SimulatedConnection(process, remoteEndpoint, loop);
    connections.add(connection);
    return connection;
  }
}
