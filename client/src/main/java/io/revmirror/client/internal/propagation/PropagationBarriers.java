package io.revmirror.client.internal.propagation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.cluster.ClusterConnections;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The running barriers of one client. */
public final class PropagationBarriers {
  /** Covers the expiry of a permit, which a barrier may wait for after the leader's answer. */
  private static final long MAX_EXPIRY_WAIT_NANOS = SECONDS.toNanos(3);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final List<PropagationBarrier> barriers = new ArrayList<>();

  public PropagationBarriers(ClientContext context, ClusterConnections cluster) {
    this.context = context;
    this.cluster = cluster;
    context.addComponent(this::advanceBarriers, barriers::clear);
    cluster.addChangeHandler(this::advanceBarriers);
  }

  public long getTimeoutNanos() {
    return context.getConfig().commitTimeoutNanos() + MAX_EXPIRY_WAIT_NANOS;
  }

  /** Thread-safe. */
  public CompletableFuture<@Nullable Void> startBarrier(long revision) {
    if (revision < 1) {
      throw new IllegalArgumentException("revision must be at least 1, but is " + revision);
    }
    return context.<@Nullable Void>callOnLoop(
        future -> {
          cluster.connectAllNodes();
          PropagationBarrier barrier = new PropagationBarrier(context, cluster, revision, future);
          barriers.add(barrier);
          barrier.advance();
        });
  }

  private void advanceBarriers() {
    barriers.forEach(PropagationBarrier::advance);
    barriers.removeIf(PropagationBarrier::isDone);
  }
}
