package io.revmirror.client.internal.propagation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.propagation.IssuersReply;
import io.revmirror.protocol.propagation.IssuersRequest;
import io.revmirror.protocol.propagation.PropagationReply;
import io.revmirror.protocol.propagation.PropagationRequest;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One wait until no mirror can begin a read below a revision (P10). Loop-confined.
 *
 * <p>A mirror reads only under a read permit, the answer to a probe. A leader lists the node
 * processes that may have issued one below the revision. Each of them either confirms that its
 * holders have raised their minimum revisions, or is waited for until its permits have expired.
 * Both statements stay true once made, so the requests are concurrent, and no later change of
 * leader or membership matters.
 */
final class PropagationBarrier {
  /** A node waits up to 2 s for the revision, and then about as long for its holders. */
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final long revision;
  private final long deadlineNanos;
  private final CompletableFuture<@Nullable Void> future;
  private final Set<RpcConnection> askedLeaders = new HashSet<>();
  private final Set<RpcConnection> askedNodes = new HashSet<>();
  private final Set<Long> confirmedNonces = new HashSet<>();
  private @Nullable List<IssuersReply.Issuer> issuers;
  private long listedNanos;

  PropagationBarrier(
      ClientContext context,
      ClusterConnections cluster,
      long revision,
      CompletableFuture<@Nullable Void> future) {
    this.context = context;
    this.cluster = cluster;
    this.revision = revision;
    this.future = future;
    deadlineNanos = context.getNanoTime() + context.getConfig().commitTimeoutNanos();
  }

  boolean isDone() {
    return future.isDone();
  }

  /** Sends the missing requests and checks the expiries. Called at the start and at each tick. */
  void advance() {
    completeIfPropagated();
    if (isDone()) {
      return;
    }
    if (issuers == null) {
      requestIssuers();
    }
    cluster.rankNodes(0).forEach(link -> requestConfirmation(link.getConnection()));
  }

  private void requestIssuers() {
    RpcConnection leader = cluster.getLeader();
    if (leader == null) {
      if (context.hasPassed(deadlineNanos) || cluster.isQuorumLost()) {
        future.completeExceptionally(cluster.createNoQuorumFailure());
      }
    } else if (context.hasPassed(deadlineNanos)) {
      future.completeExceptionally(
          Failures.fromCode(
              ErrorCode.TIMEOUT,
              "the leader at %s did not confirm revision %d within the commit timeout"
                  .formatted(leader.getEndpoint(), revision)));
    } else if (askedLeaders.add(leader)) {
      Futures.handleReply(
          leader.call(new IssuersRequest(revision), IssuersReply.class, REPLY_TIMEOUT_NANOS),
          reply -> onIssuersListed(leader, reply),
          failure -> onLeaderFailed(leader, failure));
    }
  }

  private void onIssuersListed(RpcConnection leader, IssuersReply reply) {
    if (!cluster.tryRecordRevision(leader, revision)) {
      askedLeaders.remove(leader);
    } else if (issuers == null) {
      issuers = reply.issuers();
      listedNanos = context.getNanoTime();
      completeIfPropagated();
    }
  }

  private void onLeaderFailed(RpcConnection leader, RpcException failure) {
    askedLeaders.remove(leader);
    if (failure.getCode() == ErrorCode.FUTURE_REVISION
        || Failures.isAccessDenied(failure.getCode())) {
      future.completeExceptionally(cluster.exposeFailure(leader, failure));
    }
  }

  private void requestConfirmation(RpcConnection node) {
    if (askedNodes.add(node)) {
      Futures.handleReply(
          node.call(new PropagationRequest(revision), PropagationReply.class, REPLY_TIMEOUT_NANOS),
          reply -> {
            confirmedNonces.add(reply.nonce());
            completeIfPropagated();
          },
          _ -> askedNodes.remove(node));
    }
  }

  private void completeIfPropagated() {
    context.checkLoopThread();
    if (issuers != null && issuers.stream().allMatch(this::isConfirmedOrExpired)) {
      cluster.raiseMinReadRevision(revision);
      future.complete(null);
    }
  }

  private boolean isConfirmedOrExpired(IssuersReply.Issuer issuer) {
    return confirmedNonces.contains(issuer.nonce())
        || context.hasPassed(listedNanos + issuer.remainingNanos());
  }
}
