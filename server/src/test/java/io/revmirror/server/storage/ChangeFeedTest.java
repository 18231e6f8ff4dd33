package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.stream.Subscription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest extends StorageTestBase {
  // A batch waits for up to 1.5 coalescing intervals, which grow with the subscriber count.
  private static final long MIN_DELIVERY_BOUND_MILLIS = 3;
  private static final long MAX_DELIVERY_BOUND_MILLIS = 18;

  ChangeFeedTest() {
    super(600);
  }

  @Test
  void scanOfTheLogWaitsForSubmittedEntriesAndStartsAtTheOldestAfterACompaction()
      throws IOException {
    TestNode scanned = startNode(40);
    scanned.writeCheckpoint(true);
    scanned.environment.setPoolPaused("log-writer", true);
    scanned.commitThrough(42);
    List<Long> revisions = new ArrayList<>();

    var scan = scanned.storage.getFeed().scanLog(2, batch -> revisions.add(batch.getRevision()));
    scheduler.runForMillis(100);
    assertThat(scan).isNotDone();
    scanned.environment.setPoolPaused("log-writer", false);
    scheduler.runUntilDone(scan);

    assertThat(revisions.getFirst()).isGreaterThan(2);
    assertThat(revisions)
        .isEqualTo(LongStream.rangeClosed(revisions.getFirst(), 42).boxed().toList());
  }

  @Test
  void resumesFromEveryRetainedRevisionAfterARestart() throws IOException {
    TestNode node = startNode(30);
    node.restart();
    node.applyThrough(30);
    Map<Integer, TestConnection> connectionsByRevision = new TreeMap<>();
    for (int revision = 1; revision <= 35; revision++) {
      connectionsByRevision.put(revision, node.createConnection());
      node.subscribe(connectionsByRevision.get(revision), revision);
    }

    node.commitThrough(40);
    scheduler.runForMillis(MAX_DELIVERY_BOUND_MILLIS);

    connectionsByRevision.forEach(
        (revision, connection) ->
            assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(revision, 40)));
  }

  @Test
  void slowSubscriberGetsNothingWhileUnwritableAndThenEverything() throws IOException {
    TestNode node = startNode(2);
    TestConnection connection = node.createConnection();
    connection.setMaxSentCount(3);
    Subscription subscription = node.subscribe(connection, 2);

    node.commitThrough(200);
    assertThat(connection.getSentMessages()).hasSize(3);

    connection.setMaxSentCount(Integer.MAX_VALUE);
    subscription.resume();
    scheduler.runForMillis(1);
    assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(2, 200));
  }

  @Test
  void subscriberOvertakenByCompactionGetsAFailureInsteadOfAGap() throws IOException {
    TestNode node = startNode(2);
    TestConnection connection = node.createConnection();
    connection.setMaxSentCount(3);
    Subscription subscription = node.subscribe(connection, 2);
    for (int revision = 3; revision <= 4; revision++) {
      // Each batch must come from memory, because a log read would hold the history.
      node.commitThrough(revision);
      scheduler.runForMillis(MIN_DELIVERY_BOUND_MILLIS);
    }
    node.commitThrough(60);
    node.writeCheckpoint(false);

    connection.setMaxSentCount(Integer.MAX_VALUE);
    subscription.resume();
    node.commitThrough(65);

    assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(2, 4));
    assertLastFailure(connection, ErrorCode.COMPACTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 8, 9})
  void refusesADifferentHistory(long revision) throws IOException {
    TestNode node = startNode(8);
    TestConnection connection = node.createConnection();

    node.storage
        .getFeed()
        .subscribe(
            connection, 1, new Subscribe(revision, 12345, Subscribe.Mode.REPLICA), () -> true);
    node.commitThrough(12);

    assertThat(connection.getSentBatches()).isEmpty();
    assertLastFailure(connection, ErrorCode.HISTORY_MISMATCH);
  }

  @Test
  void neverStreamsAnEntryThatAStalledWriteWillReplace() throws IOException {
    TestNode node = startNode(9);
    node.writeEntry(history.createUncommittedEntry(10));
    scheduler.runForMillis(1);
    node.environment.setPoolPaused("log-writer", true);
    node.commitThrough(15);
    TestConnection connection = node.createConnection();

    node.subscribe(connection, 7);
    assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(7, 9));

    node.environment.setPoolPaused("log-writer", false);
    scheduler.runForMillis(100);
    assertThat(connection.getSentBatches()).isEqualTo(history.getBatches(7, 15));
  }

  @Test
  void compactionIsExactAndSurvivesARestart() throws IOException {
    TestNode node = startNode(5);
    node.writeCheckpoint(true);
    node.restart();
    TestConnection before = node.createConnection();
    TestConnection atCompaction = node.createConnection();

    node.subscribe(before, 4);
    node.subscribe(atCompaction, 5);
    node.commitThrough(7);
    scheduler.runForMillis(MIN_DELIVERY_BOUND_MILLIS);

    assertLastFailure(before, ErrorCode.COMPACTED);
    assertThat(atCompaction.getSentBatches()).isEqualTo(history.getBatches(5, 7));
  }

  @Test
  void newMirrorIsSentToTheSnapshot() throws IOException {
    TestNode node = startNode(5);
    node.writeCheckpoint(false);
    TestConnection connection = node.createConnection();

    node.subscribe(connection, 1);

    assertLastFailure(connection, ErrorCode.COMPACTED);
  }
}
