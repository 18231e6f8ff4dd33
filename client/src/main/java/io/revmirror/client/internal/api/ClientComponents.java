package io.revmirror.client.internal.api;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.commit.CommitSender;
import io.revmirror.client.internal.commit.StreamedOutcomes;
import io.revmirror.client.internal.propagation.PropagationBarriers;
import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.client.internal.remote.RemoteBackend;
import io.revmirror.client.internal.sync.MirrorSync;
import io.revmirror.client.internal.sync.RetainedState;
import io.revmirror.client.internal.transaction.TransactionRunner;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a client that share one event loop, and are replaced together.
 *
 * @param sync null for a store client
 */
record ClientComponents(
    ClientContext context,
    ClusterConnections cluster,
    ReadBackend backend,
    TransactionRunner transactions,
    PropagationBarriers barriers,
    @Nullable MirrorSync sync) {
  /** {@code mirrorState} is null for a store client. */
  static ClientComponents create(ClientContext context, @Nullable RetainedState mirrorState) {
    ClusterConnections cluster = new ClusterConnections(context);
    MirrorSync sync = mirrorState == null ? null : new MirrorSync(context, cluster, mirrorState);
    ReadBackend backend = sync == null ? new RemoteBackend(context, cluster) : sync.createBackend();
    StreamedOutcomes outcomes =
        sync == null ? new StreamedOutcomes(/* stream= */ null) : sync.getStreamedOutcomes();
    TransactionRunner transactions =
        new TransactionRunner(context, backend, new CommitSender(context, cluster, outcomes));
    return new ClientComponents(
        context, cluster, backend, transactions, new PropagationBarriers(context, cluster), sync);
  }

  void inheritState(ClientComponents previous) {
    cluster.inheritState(previous.cluster);
    transactions.inheritCounters(previous.transactions);
  }
}
