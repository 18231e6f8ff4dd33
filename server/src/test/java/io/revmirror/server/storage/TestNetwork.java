package io.revmirror.server.storage;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/** Passes message objects between loops. Replies go through their server's {@link TestUplink}. */
final class TestNetwork implements Network {
  private record Server(
      EventLoop loop, TestUplink uplink, Function<Connection, ConnectionHandler> handlerFactory) {}

  private final Map<Endpoint, Server> servers;
  private final TestScheduler scheduler;
  private final AtomicInteger lastClientPort;
  private final Supplier<TestUplink> clientUplink;

  TestNetwork(TestScheduler scheduler) {
    this.scheduler = scheduler;
    servers = new HashMap<>();
    lastClientPort = new AtomicInteger();
    clientUplink = () -> new TestUplink(scheduler);
  }

  private TestNetwork(TestNetwork shared, Endpoint localEndpoint) {
    scheduler = shared.scheduler;
    servers = shared.servers;
    lastClientPort = shared.lastClientPort;
    clientUplink = () -> shared.getUplink(localEndpoint);
  }

  /**
   * Returns this network for a process whose requests share the uplink of {@code localEndpoint}.
   */
  Network createViewFrom(Endpoint localEndpoint) {
    return new TestNetwork(this, localEndpoint);
  }

  TestUplink getUplink(Endpoint endpoint) {
    return servers.get(endpoint).uplink();
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    Server server = servers.get(endpoint);
    TestConnection outbound = new TestConnection(loop, endpoint.port());
    TestConnection inbound = new TestConnection(server.loop(), lastClientPort.incrementAndGet());
    outbound.connectTo(inbound, server.handlerFactory().apply(inbound), clientUplink.get());
    inbound.connectTo(outbound, handler, server.uplink());
    return outbound;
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
    servers.put(endpoint, new Server(loops.getFirst(), new TestUplink(scheduler), handlerFactory));
    return new Listener() {
      @Override
      public Endpoint getEndpoint() {
        return endpoint;
      }

      @Override
      public void close() {
        servers.remove(endpoint);
      }
    };
  }
}
