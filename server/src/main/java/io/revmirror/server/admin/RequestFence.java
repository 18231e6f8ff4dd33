package io.revmirror.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.AddMemberRequest;
import io.revmirror.protocol.admin.AdminRequest;
import io.revmirror.protocol.admin.RecoverRequest;
import io.revmirror.protocol.admin.RemoveMemberRequest;
import io.revmirror.protocol.admin.RevocationRequest;
import io.revmirror.server.consensus.RaftHandle;
import java.util.function.Consumer;

/**
 * Keeps a delayed request on one connection from undoing a later operation.
 *
 * <p>A request follows the handshake of its connection, so its sender was still running then. A
 * request that changes the membership therefore applies only to the membership entry that was
 * current at the handshake, and only for {@link #MAX_DELAY_NANOS}. A caller that still waits
 * repeats it on a new connection.
 */
public final class RequestFence {
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(2);

  private final RaftHandle raft;

  private final long handshakeNanos;
  private final long membershipIndex;

  RequestFence(RaftHandle raft) {
    this.raft = raft;

    handshakeNanos = raft.getContext().getNanoTime();
    membershipIndex = raft.getMembershipIndex();
  }

  /** Answers an outdated {@code request} and returns true. Runs on the core loop. */
  boolean refuseIfOutdated(AdminRequest request, Consumer<Message> receiver) {
    boolean isOutdated =
        switch (request) {
          case AddMemberRequest _, RemoveMemberRequest _, RevocationRequest _, RecoverRequest _ ->
              isOutdated();
          default -> false;
        };
    if (isOutdated) {
      receiver.accept(
          new Failure(
              ErrorCode.UNAVAILABLE,
              "the request arrived too long after its connection opened, or after a membership change; repeat it"));
    }
    return isOutdated;
  }

  private boolean isOutdated() {
    return raft.getMembershipIndex() != membershipIndex
        || raft.getContext().getNanoTime() - handshakeNanos > MAX_DELAY_NANOS;
  }
}
