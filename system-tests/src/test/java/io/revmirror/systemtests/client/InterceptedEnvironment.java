package io.revmirror.systemtests.client;

import io.revmirror.engine.disk.Disk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.runtime.WorkerPool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** A real environment in which a test can rewrite or drop what a client receives. */
final class InterceptedEnvironment implements Environment, Network {
  private final Environment delegate = SystemEnvironment.create(null);
  private volatile UnaryOperator<Message> interceptor = message -> message;
  private final AtomicLong clockOffsetNanos = new AtomicLong();

  /** A null result drops the message and closes its connection. */
  void setInterceptor(UnaryOperator<Message> newInterceptor) {
    interceptor = newInterceptor;
  }

  void advanceClock(Duration duration) {
    clockOffsetNanos.addAndGet(duration.toNanos());
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    return delegate
        .getNetwork()
        .connect(
            endpoint,
            loop,
            new ConnectionHandler() {
              private boolean hasDropped;

              @Override
              public void onMessage(Connection connection, long requestId, Message message) {
                Message delivered = hasDropped ? null : interceptor.apply(message);
                if (delivered == null) {
                  hasDropped = true;
                  connection.close();
                } else {
                  handler.onMessage(connection, requestId, delivered);
                }
              }

              @Override
              public void onClose(Connection connection, Throwable cause) {
                handler.onClose(connection, cause);
              }
            });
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
    return delegate.nanoTime() + clockOffsetNanos.get();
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
