package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SyncProbeTest extends StorageTestBase {
  SyncProbeTest() {
    super(100);
  }

  @Test
  void reportsAFailedSyncWithoutStoppingTheNode() throws IOException {
    TestNode node = startNode(3);
    assertThat(checkDisk(node)).isEmpty();

    node.disk.failNextSync();

    assertThat(checkDisk(node)).contains("sync failure");
    assertThat(checkDisk(node)).isEmpty();
    assertThat(node.failure).isNull();
  }

  @Test
  void reportsADiskThatHasFilledSinceTheLastProbe() throws IOException {
    TestNode node = startNode(3);
    assertThat(checkDisk(node)).isEmpty();

    node.disk.setCapacityBytes(node.disk.getUsedBytes());
    assertThat(checkDisk(node)).contains("No space left");

    node.disk.setCapacityBytes(Long.MAX_VALUE);
    assertThat(checkDisk(node)).isEmpty();
  }

  @Test
  void syncThatExceedsTheTimeoutPassesTheChecksOfTheNextTwoSeconds() throws IOException {
    TestNode node = startNode(3);
    node.environment.setPoolPaused("log-writer", true);
    assertThat(checkDisk(node)).contains("no sync");
    scheduler.runForMillis(60_000);
    node.environment.setPoolPaused("log-writer", false);
    scheduler.runForMillis(1500);
    node.environment.setPoolPaused("log-writer", true);

    assertThat(checkDisk(node)).isEmpty();
    assertThat(checkDisk(node)).contains("no sync");
  }

  @Test
  void pollReportsAStallButNotASlowSync() throws IOException {
    TestNode node = startNode(3);
    SyncProbe probe = node.storage.getSyncProbe();
    node.environment.setPoolPaused("log-writer", true);
    assertThat(probe.pollDisk()).isEmpty();
    scheduler.runForMillis(4000);
    assertThat(probe.pollDisk()).isEmpty();
    scheduler.runForMillis(1100);
    assertThat(probe.pollDisk()).contains("no sync within 5 s");

    node.environment.setPoolPaused("log-writer", false);
    scheduler.runForMillis(1000);
    assertThat(probe.pollDisk()).isEmpty();
  }

  private String checkDisk(TestNode node) {
    List<String> problems = new ArrayList<>();
    node.storage.getSyncProbe().checkDisk(problems::add);
    scheduler.runForMillis(1100);
    assertThat(problems).hasSize(1);
    return problems.getFirst();
  }
}
