package io.revmirror.client.internal.sync;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The linearizable reads of a {@link ChangeStream}. Each asks one node after the other. It counts
 * ticks, so a pause of this process is no timeout. Loop-confined.
 */
final class QuorumReads {
  /**
   * One kind of read.
   *
   * @param sender sends an attempt
   * @param revisionGetter returns the revision at which a node has answered
   */
  record Operation<R>(
      Function<RpcConnection, CompletableFuture<R>> sender,
      ToLongFunction<R> revisionGetter,
      long timeoutNanos) {}

  private final ClusterConnections cluster;
  private final long seed;
  private final List<Read<?>> reads = new ArrayList<>();

  QuorumReads(ClusterConnections cluster, long seed) {
    this.cluster = cluster;
    this.seed = seed;
  }

  /** {@code result} fails with {@code COMPACTED} once every connected node has answered so. */
  <R> void startRead(Operation<R> operation, CompletableFuture<R> result) {
    Read<R> read = new Read<>(operation, result);
    reads.add(read);
    read.sendIfIdle();
  }

  void sendIdleReads() {
    reads.removeIf(read -> read.result.isDone());
    List.copyOf(reads).forEach(Read::sendIfIdle);
  }

  void countTick() {
    List.copyOf(reads).forEach(Read::countTick);
    sendIdleReads();
  }

  void failReads(RevmirrorException failure) {
    List.copyOf(reads).forEach(read -> read.result.completeExceptionally(failure));
  }

  RevmirrorException createOutageFailure() {
    return Failures.fromCode(ErrorCode.NO_QUORUM, cluster.createNoQuorumFailure().getMessage());
  }

  private final class Read<R> {
    private final Operation<R> operation;
    private final CompletableFuture<R> result;
    private final Set<Integer> compactedNodeIds = new HashSet<>();
    private @Nullable RpcException compactedFailure;
    private int failureCount;
    private long tickCount;
    private boolean isInFlight;

    Read(Operation<R> operation, CompletableFuture<R> result) {
      this.operation = operation;
      this.result = result;
    }

    void countTick() {
      if (++tickCount * ClientContext.TICK_NANOS > operation.timeoutNanos()) {
        result.completeExceptionally(createOutageFailure());
      }
    }

    void sendIfIdle() {
      if (isInFlight || result.isDone()) {
        return;
      }
      List<NodeLink> links =
          cluster.rankNodes(seed).stream()
              .filter(link -> !compactedNodeIds.contains(link.getNodeId()))
              .toList();
      if (!links.isEmpty()) {
        sendAttempt(links.get(failureCount % links.size()));
      } else if (compactedFailure != null) {
        result.completeExceptionally(Failures.fromRpc(compactedFailure));
      }
    }

    private void sendAttempt(NodeLink link) {
      isInFlight = true;
      RpcConnection connection = link.getConnection();
      LongPredicate readCheck = cluster.createReadCheck(connection);
      Futures.addCallback(
          operation.sender().apply(connection),
          (reply, error) -> {
            isInFlight = false;
            if (error != null) {
              handleFailure(link, connection, RpcException.from(error));
            } else if (readCheck.test(
                operation.revisionGetter().applyAsLong(requireNonNull(reply)))) {
              result.complete(reply);
            } else {
              failureCount++;
            }
          });
    }

    private void handleFailure(NodeLink link, RpcConnection connection, RpcException failure) {
      if (failure.getCode() == ErrorCode.COMPACTED) {
        compactedNodeIds.add(link.getNodeId());
        compactedFailure = failure;
        long _ = cluster.recordFailureRevision(connection, failure);
        sendIfIdle();
      } else {
        failureCount++;
        if (failure.getCode() == ErrorCode.TIMEOUT) {
          link.markSuspected();
        }
      }
    }
  }
}
