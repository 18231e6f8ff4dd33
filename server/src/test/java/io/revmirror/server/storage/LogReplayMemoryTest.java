package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Failure;
import io.revmirror.server.stream.BatchSubscriber;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogReplayMemoryTest extends StorageTestBase {

  private static final int VALUE_BYTES = 500_000;
  private static final int LAST_REVISION = 100;
  private static final StorageConfig CONFIG =
      TestNode.SMALL_CONFIG.withMaxHistoryBytes(1 << 30).withSnapshotBytesPerSecond(1000);

  private long undeliveredBytes;
  private long maxUndeliveredBytes;

  LogReplayMemoryTest() {
    super(VALUE_BYTES);
  }

  @Test
  void subscribersAtOneRevisionShareTheDecodedBatches() throws IOException {
    TestNode node = startNode(CONFIG, 6);
    List<TestConnection> connections = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      connections.add(node.createConnection());
      node.subscribe(connections.getLast(), 2);
    }
    scheduler.runForMillis(100);

    Set<ChangeBatch> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    for (TestConnection connection : connections) {
      assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(2, 6));
      instances.addAll(connection.getSentBatches());
    }
    assertThat(instances.size()).isEqualTo(4);
  }

  /** The bandwidth budget delays each delivery, and each subscriber stalls after one batch. */
  @Test
  void subscribersAtDifferentRevisionsHoldBoundedMemoryAndAllAdvance() throws IOException {
    TestNode node = startNode(CONFIG, LAST_REVISION);
    List<SingleBatchSubscriber> subscribers = new ArrayList<>();
    for (int revision = 2; revision < LAST_REVISION - 1; revision++) {
      subscribers.add(new SingleBatchSubscriber());
      node.storage
          .getFeed()
          .watch(node.createConnection().getEventLoop(), revision, subscribers.getLast());
    }
    scheduler.runForMillis(2000);

    assertThat(maxUndeliveredBytes).isBetween(8L << 20, 20L << 20);
    for (int index = 0; index < subscribers.size(); index++) {
      assertThat(subscribers.get(index).deliveredRevision).isEqualTo(index + 3);
    }
  }

  private final class SingleBatchSubscriber implements BatchSubscriber {
    long deliveredRevision;

    @Override
    public boolean isWritable() {
      return deliveredRevision == 0;
    }

    @Override
    public int prepareBatches(List<ChangeBatch> batches) {
      undeliveredBytes += VALUE_BYTES;
      maxUndeliveredBytes = Math.max(maxUndeliveredBytes, undeliveredBytes);
      return VALUE_BYTES;
    }

    @Override
    public void onBatch(ChangeBatch batch) {
      undeliveredBytes -= VALUE_BYTES;
      deliveredRevision = batch.getRevision();
    }

    @Override
    public void onFailure(Failure failure) {
      throw new AssertionError(failure);
    }
  }
}
