package io.revmirror.etcd.call;

import io.grpc.Context;
import io.revmirror.engine.model.Lease;
import io.revmirror.etcd.api.LeaderRequest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.commit.Requester;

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

  /**
   * A lease belongs to key prefixes instead of a name, because a renewed certificate has a new one.
   */
  public long computeLeaseScopeId() {
    return identity.canReadAll()
        ? Lease.UNRESTRICTED_SCOPE_ID
        : Requester.hashScope("lease", identity);
  }

  /** Starts a request of this caller to the leader. */
  public LeaderRequest.Builder createLeaderRequest() {
    return LeaderRequest.newBuilder()
        .setClientId(clientId)
        .setIdentity(identity.name())
        .addAllAliases(identity.aliases())
        .setReason(reason)
        .setLeaseScopeId(computeLeaseScopeId());
  }
}
