package io.revmirror.systemtests.faults.worker;

import io.revmirror.engine.disk.Disk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.protocol.security.TlsConfig;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The real environment, except that connections to the nodes go to proxies on loopback. */
public final class ProxiedEnvironment implements Environment, Network {
  private final Environment delegate;
  private final Map<Integer, Integer> proxyPorts;

  public ProxiedEnvironment(@Nullable TlsConfig tlsConfig, Map<Integer, Integer> proxyPorts) {
    this.delegate = SystemEnvironment.create(tlsConfig);
    this.proxyPorts = proxyPorts;
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    int port = proxyPorts.getOrDefault(endpoint.port(), endpoint.port());
    return delegate.getNetwork().connect(new Endpoint(endpoint.host(), port), loop, handler);
  }

  @Override
  public Connection connectToMirror(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    return delegate.getNetwork().connectToMirror(endpoint, loop, handler);
  }

  @Override
  public Listener listen(
      Endpoint endpoint, List<EventLoop> loops, Function<Connection, ConnectionHandler> factory) {
    return delegate.getNetwork().listen(endpoint, loops, factory);
  }

  @Override
  public long nanoTime() {
    return delegate.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return delegate.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return delegate.createEventLoop(name);
  }

  @Override
  public WorkerPool createWorkerPool(String name, int threadCount) {
    return delegate.createWorkerPool(name, threadCount);
  }

  @Override
  public Network getNetwork() {
    return this;
  }

  @Override
  public Disk getDisk() {
    return delegate.getDisk();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
