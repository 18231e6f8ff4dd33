package io.revmirror.systemtests.client;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.systemtests.ForwardingEnvironment;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/**
 * A real environment in which a test can rewrite or drop what a client receives, and delay its
 * commits.
 */
final class InterceptedEnvironment extends ForwardingEnvironment {
  private volatile UnaryOperator<Message> interceptor = message -> message;
  private volatile Queue<CommitRequest> withheldCommits;
  private final AtomicLong clockOffsetNanos = new AtomicLong();

  InterceptedEnvironment() {
    this(null);
  }

  InterceptedEnvironment(TlsConfig tls) {
    super(SystemEnvironment.create(tls));
  }

  /** A null result drops the message and closes its connection. */
  void setInterceptor(UnaryOperator<Message> newInterceptor) {
    interceptor = newInterceptor;
  }

  /** Diverts all later commit requests to the returned queue. */
  Queue<CommitRequest> withholdCommits() {
    withheldCommits = new ConcurrentLinkedQueue<>();
    return withheldCommits;
  }

  void advanceClock(Duration duration) {
    clockOffsetNanos.addAndGet(duration.toNanos());
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    Connection connection = super.connect(endpoint, loop, addInterceptor(handler));
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) ->
                withheldCommits != null
                        && method.getName().equals("send")
                        && arguments[1] instanceof CommitRequest commit
                    ? withheldCommits.add(commit)
                    : method.invoke(connection, arguments));
  }

  @Override
  public Connection connectToMirror(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    return super.connectToMirror(endpoint, loop, addInterceptor(handler));
  }

  private ConnectionHandler addInterceptor(ConnectionHandler handler) {
    return new ConnectionHandler() {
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
    };
  }

  @Override
  public long nanoTime() {
    return super.nanoTime() + clockOffsetNanos.get();
  }
}
