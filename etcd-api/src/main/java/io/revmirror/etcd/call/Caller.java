package io.revmirror.etcd.call;

import io.grpc.Context;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.Identity;

/**
 * The sender of a call.
 *
 * @param endpoint the remote address of the connection
 * @param clientId identifies the connection for fair admission on the leader
 * @param requiresLeader whether the caller asked to be refused while this node knows no leader
 * @param reason the actor or reason to record with a write
 * @param onDenied logs that this call was denied
 */
public record Caller(
    Identity identity,
    Endpoint endpoint,
    long clientId,
    boolean requiresLeader,
    String reason,
    Runnable onDenied) {

  static final Context.Key<Caller> CONTEXT_KEY = Context.key("caller");

  /** Returns the caller of the service method that is running on this thread. */
  public static Caller getCurrent() {
    return CONTEXT_KEY.get();
  }
}
