package io.revmirror.client.internal.sync;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.commit.MirrorProgress;
import io.revmirror.protocol.rpc.RpcConnection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reports applied bulk batches to the leader, at a bounded rate. Loop-confined. */
final class ProgressReporter {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private long lastReportNanos;
  private long largeBatchRevision;

  ProgressReporter(ClientContext context, ClusterConnections cluster) {
    this.context = context;
    this.cluster = cluster;
    this.lastReportNanos = context.getNanoTime();
  }

  void onBatchesApplied(List<ChangeBatch> batches) {
    long nowNanos = context.getNanoTime();

    for (ChangeBatch batch : batches) {
      if (batch.getBytes().length >= MirrorProgress.MIN_BATCH_BYTES) {
        largeBatchRevision = batch.getRevision();
        scheduleReportIfDue(nowNanos);
      }
    }
  }

  private void scheduleReportIfDue(long nowNanos) {
    if (nowNanos - lastReportNanos >= MIN_INTERVAL_NANOS) {
      lastReportNanos = nowNanos;

      // Batches arrive in bursts, and the first of a burst would look like lag.
      context.getLoop().execute(this::sendReport);
    }
  }

  private void sendReport() {
    RpcConnection leader = cluster.getLeader();
    if (leader != null) {
      leader.push(new MirrorProgress(largeBatchRevision));
    }
  }
}
