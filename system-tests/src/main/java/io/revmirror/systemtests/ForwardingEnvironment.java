package io.revmirror.systemtests;

import io.revmirror.engine.disk.Disk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.protocol.security.TlsReloader;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Forwards every call to another environment, so that a subclass overrides only what it changes.
 */
public abstract class ForwardingEnvironment implements Environment, Network {
  private final Environment delegate;

  protected ForwardingEnvironment(Environment delegate) {
    this.delegate = delegate;
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    return delegate.getNetwork().connect(endpoint, loop, handler);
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
  public Optional<TlsReloader> getTlsReloader() {
    return delegate.getTlsReloader();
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
  public int getProcessorCount() {
    return delegate.getProcessorCount();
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
