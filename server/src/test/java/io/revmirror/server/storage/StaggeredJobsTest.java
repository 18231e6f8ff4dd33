package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes get the same work at the same moment, and must finish it one after another. */
class StaggeredJobsTest extends StorageTestBase {
  private static final int NODE_COUNT = 5;

  private final List<TestNode> nodes = new ArrayList<>();

  StaggeredJobsTest() {
    super(100_000);
  }

  @BeforeEach
  void startNodes() throws IOException {
    while (nodes.size() < NODE_COUNT) {
      nodes.add(startNode(TestNode.SMALL_CONFIG.withSegmentBytes(1 << 20), 40));
    }
    scheduler.runForMillis(20_000);
  }

  @Test
  void checkpointsEndAtDifferentTimes() {
    List<CompletableFuture<Void>> results =
        nodes.stream().map(node -> node.startCheckpoint(false)).toList();

    assertCountRisesByOne(() -> results.stream().filter(CompletableFuture::isDone).count(), 15);
  }

  @Test
  void waitingRequestEndsTheWaitForTheSlot() {
    TestNode node = nodes.get(3);
    CompletableFuture<Void> first = node.startCheckpoint(false);
    var _ = node.startCheckpoint(false);

    scheduler.runForMillis(60);

    assertThat(first).isCompleted();
  }

  @Test
  void segmentsArePrewrittenAtDifferentTimes() {
    int[] initialCounts = nodes.stream().mapToInt(StaggeredJobsTest::countSegments).toArray();
    nodes.forEach(node -> node.commitThrough(50));

    assertCountRisesByOne(
        () ->
            IntStream.range(0, NODE_COUNT)
                .filter(index -> countSegments(nodes.get(index)) > initialCounts[index])
                .count(),
        400);
  }

  private void assertCountRisesByOne(LongSupplier finishedCount, int stepMillis) {
    List<Long> counts = new ArrayList<>();
    for (int step = 0; step < 30; step++) {
      scheduler.runForMillis(stepMillis);
      counts.add(finishedCount.getAsLong());
    }
    assertThat(counts).containsSubsequence(1L, 2L, 3L, 4L, 5L);
  }

  private static int countSegments(TestNode node) {
    return node.listFiles(DataDirectory.SEGMENT_PREFIX).size();
  }
}
