package io.revmirror.client.internal.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.ScriptedCluster;
import io.revmirror.engine.model.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BlockedFeedTest {
  @AutoClose private final ScriptedCluster cluster = new ScriptedCluster(3);

  @Test
  void timeInTheListenerIsNotAnOutage() {
    Queue<Runnable> listenerTasks = new ArrayDeque<>();
    List<Long> revisions = new ArrayList<>();
    StreamFeed feed =
        new StreamFeed(listenerTasks::add, batch -> revisions.add(batch.getRevision()));
    FeedSubscriber subscriber =
        new FeedSubscriber(cluster.context, cluster.connections, Scope.ALL, null);
    cluster.startClient();
    subscriber.startFeed(feed, 1, OptionalLong.empty(), false);
    cluster.commitRow();
    while (!feed.isFull()) {
      feed.addEvent(1 << 20, _ -> true);
    }

    cluster.nodes.forEach(node -> node.getMachine().killProcess());
    cluster.scheduler.runForMillis(3_600_000);
    assertThat(subscriber.getOutageTicks()).isZero();

    cluster.nodes.forEach(node -> node.restartInCluster(ScriptedCluster.CLUSTER_ID));
    cluster.commitRow();
    for (int round = 0; round < 10; round++) {
      while (!listenerTasks.isEmpty()) {
        listenerTasks.remove().run();
      }
      cluster.scheduler.runForMillis(1000);
    }
    assertThat(feed.getCompletion()).isNotDone();
    assertThat(revisions).containsExactly(2L, 3L);
  }
}
