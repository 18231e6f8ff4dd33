package io.revmirror.systemtests.faults.worker;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.systemtests.ForwardingEnvironment;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The real environment, except that connections to the nodes go to proxies on loopback. */
public final class ProxiedEnvironment extends ForwardingEnvironment {
  private final Map<Integer, Integer> proxyPorts;

  public ProxiedEnvironment(@Nullable TlsConfig tlsConfig, Map<Integer, Integer> proxyPorts) {
    super(SystemEnvironment.create(tlsConfig));
    this.proxyPorts = proxyPorts;
  }

  @Override
  public Connection connect(Endpoint endpoint, EventLoop loop, ConnectionHandler handler) {
    int port = proxyPorts.getOrDefault(endpoint.port(), endpoint.port());
    return super.connect(new Endpoint(endpoint.host(), port), loop, handler);
  }
}
