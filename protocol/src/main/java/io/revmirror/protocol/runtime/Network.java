package io.revmirror.protocol.runtime;

import io.revmirror.protocol.Endpoint;
import java.util.List;
import java.util.function.Function;

/** Opens framed, authenticated connections. All methods are thread-safe. */
public interface Network {
  /**
   * Starts to connect. {@code handler} is never called inline: it later gets {@code onOpen}, or
   * only {@code onClose} if the attempt fails.
   */
  Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler);

  /**
   * Like {@link #connect}, but accepts a trusted certificate for any host. Mirrors are known by
   * their current address, which their certificates do not name.
   */
  Connection connectToMirror(Endpoint endpoint, EventLoop loop, ConnectionHandler handler);

  /**
   * Binds {@code endpoint} and assigns accepted connections to {@code loops} in turn. {@code
   * handlerFactory} runs on the loop of the connection, once it is authenticated.
   *
   * @throws java.io.UncheckedIOException if the endpoint cannot be bound
   * @throws IllegalArgumentException if TLS is off and the endpoint is not a loopback address
   */
  Listener listen(
      Endpoint endpoint,
      List<EventLoop> loops,
      Function<Connection, ConnectionHandler> handlerFactory);
}
