package io.revmirror.protocol.runtime;

import io.revmirror.protocol.Endpoint;

/** A bound server socket. */
public interface Listener {
  /** Returns the bound endpoint, with the chosen port if port 0 was requested. */
  Endpoint getEndpoint();

  /** Stops accepting. Accepted connections stay open. */
  void close();
}
