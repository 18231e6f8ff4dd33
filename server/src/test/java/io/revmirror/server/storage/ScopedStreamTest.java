package io.revmirror.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.StreamDemand;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.stream.ChangeFeed;
import io.revmirror.server.stream.Subscription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keyspace holds the rows of revisions 2 and 20 to 29. */
class ScopedStreamTest extends StorageTestBase {
  private static final String PREFIX = "committed/2";
  private static final Scope SCOPE = Scope.of(PREFIX);
  private static final long SESSION_ID = 77;

  private TestNode node;
  private ChangeFeed feed;
  private TestConnection connection;

  ScopedStreamTest() {
    super(600);
  }

  @BeforeEach
  void startNodeWithKeyspace() throws IOException {
    node = startNode(5);
    declareKeyspace();
  }

  private void declareKeyspace() {
    feed = node.storage.getFeed();
    feed.setCatalog(
        IndexCatalog.EMPTY.withPrefixEntry(PrefixEntry.ofKeyspace(Keys.fromString(PREFIX))));
    connection = node.createConnection();
  }

  @Test
  void idleScopeGetsNothingUntilOneAdvanceAnswersADemand() {
    Subscription subscription = subscribe(5, Subscribe.Mode.REPLICA);
    node.commitThrough(15);
    scheduler.runForMillis(100);
    assertThat(connection.getSentBatches()).isEmpty();

    subscription.addDemand(new StreamDemand(12, 0));

    assertThat(connection.getSentBatches()).hasSize(1);
    assertThat(assertChain(connection.getSentBatches(), 5, 15)).isEmpty();
  }

  @Test
  void demandOfAFutureRevisionIsAnsweredWithItsBatch() {
    subscribe(5, Subscribe.Mode.REPLICA).addDemand(new StreamDemand(8, 0));

    node.commitThrough(8);

    assertThat(assertChain(connection.getSentBatches(), 5, 8)).isEmpty();
  }

  @Test
  void demandOfARevisionThatNeverArrivesExpires() {
    Subscription subscription = subscribe(5, Subscribe.Mode.REPLICA);
    subscription.addDemand(new StreamDemand(1_000_000, 0));
    subscription.addDemand(new StreamDemand(2_000_000, 0));
    scheduler.runForMillis(2000);
    subscription.addDemand(new StreamDemand(5, 0)); // As each probe does.

    node.commitThrough(15);
    scheduler.runForMillis(100);

    assertThat(connection.getSentBatches()).isEmpty();
  }

  @Test
  void streamsFromTheLogAndThenFromMemory() {
    node.commitThrough(24);
    Subscription subscription = subscribe(5, Subscribe.Mode.REPLICA);
    node.commitThrough(35);
    scheduler.runForMillis(100);
    subscription.addDemand(new StreamDemand(35, 0));

    assertThat(assertChain(connection.getSentBatches(), 5, 35))
        .isEqualTo(LongStream.rangeClosed(20, 29).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesCoalesceOnlyWhileTheFeedSharesTheirBatches(boolean hasDefaultBuffer)
      throws IOException {
    if (hasDefaultBuffer) {
      restartWithDefaultConfig();
    }
    subscribe(5, Subscribe.Mode.REPLICA);

    node.commitThrough(29);
    scheduler.runForMillis(10);

    assertThat(connection.getSentBatches().getLast().getRevision() < 29)
        .isEqualTo(hasDefaultBuffer);
  }

  @Test
  void largeBatchOfOtherKeysDoesNotEndTheCoalescing() throws IOException {
    restartWithDefaultConfig();
    subscribe(5, Subscribe.Mode.REPLICA);
    node.commitThrough(29);

    feed.appendBatch(
        new ChangeBatchBuilder(29, history.getHistoryHash(29))
            .beginCommit(new TransactionId(SESSION_ID, 1))
            .putRow(Keys.fromString("other"), new byte[64 << 10], 30, 1)
            .endCommit()
            .build());
    scheduler.runForMillis(10);

    assertThat(connection.getSentBatches().getLast().getRevision()).isLessThan(29);
  }

  @Test
  void compressedFramesHoldTheSameChain() throws IOException {
    restartWithDefaultConfig();

    node.commitThrough(35);
    subscribe(5, Subscribe.Mode.COMPRESSED_REPLICA).addDemand(new StreamDemand(35, 0));

    List<ChangeBatch> batches =
        connection.getSentMessages().stream()
            .skip(1)
            .flatMap(
                message ->
                    message instanceof CompressedBatchFrame frame
                        ? frame.batches().stream()
                        : Stream.of(((BatchFrame) message).batch()))
            .toList();
    assertThat(connection.getSentMessages()).anyMatch(CompressedBatchFrame.class::isInstance);
    assertThat(assertChain(batches, 5, 35)).hasSize(10);
  }

  @Test
  void fetchEndsWithAnAdvance() {
    node.commitThrough(30);

    assertThat(assertChain(feed.listRecentBatches(29, 1 << 20, SCOPE), 29, 30)).isEmpty();
    assertThat(feed.listRecentBatches(29, 1 << 20, Scope.of("committed/3"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5})
  void refusesTheHashOfAnotherHistory(long revision) {
    long unmaskedHash = history.getHistoryHash(revision);
    feed.subscribe(
        connection,
        1,
        new Subscribe(revision, unmaskedHash, Subscribe.Mode.REPLICA, SCOPE),
        () -> true);
    scheduler.runForMillis(100);

    assertOnlyFailure(ErrorCode.HISTORY_MISMATCH);
  }

  @Test
  void streamOfADroppedKeyspaceFailsInsteadOfOmittingItsRows() {
    Subscription subscription = subscribe(5, Subscribe.Mode.REPLICA);
    feed.setCatalog(IndexCatalog.EMPTY);

    node.commitThrough(25);
    subscription.addDemand(new StreamDemand(25, 0));

    assertOnlyFailure(ErrorCode.KEYSPACE_NOT_FOUND);
  }

  /** The node started after the index was dropped, so it cannot tell whose entries these are. */
  @Test
  void entryOfAnUnknownIndexEndsTheStreamOfAReplicaAndIsOmittedForAWatcher() {
    TestConnection watcher = connection;
    subscribe(5, Subscribe.Mode.WATCH);
    connection = node.createConnection();
    subscribe(5, Subscribe.Mode.REPLICA);
    byte[] key = Keys.fromString(PREFIX);

    feed.appendBatch(
        new ChangeBatchBuilder(5, history.getHistoryHash(5))
            .beginCommit(new TransactionId(SESSION_ID, 1))
            .putRow(key, new byte[1], 6, 1)
            .addIndexEntry(9, Keys.fromString("indexKey"), key)
            .endCommit()
            .build());
    scheduler.runForMillis(100);

    assertOnlyFailure(ErrorCode.COMPACTED);
    assertThat(feed.listRecentBatches(5, 1 << 20, SCOPE)).isEmpty();
    assertThat(new String(watcher.getSentBatches().getFirst().getBytes(), ISO_8859_1))
        .contains(PREFIX)
        .doesNotContain("indexKey");
  }

  @Test
  void onlyTheAuthorLearnsAtOnceOfASessionsCommitOutsideTheScope() {
    TestConnection author = subscribeToSession("author");
    TestConnection stranger = subscribeToSession("stranger");
    OriginSection origins = new OriginSection();
    origins.addCommit(CommitAuthor.ofIdentity("author"));

    feed.appendBatch(
        new ChangeBatchBuilder(5, history.getHistoryHash(5))
            .beginCommit(new TransactionId(SESSION_ID, 1))
            .putRow(Keys.fromString("other"), new byte[1], 6, 1)
            .endCommit()
            .build(origins.finishSection(0)));
    scheduler.runForMillis(100);

    assertThat(author.getSentBatches()).extracting(ChangeBatch::getRevision).containsExactly(6L);
    assertThat(stranger.getSentBatches()).isEmpty();
  }

  private void restartWithDefaultConfig() throws IOException {
    node.config = StorageConfig.createDefault(node.config.dataDirectory());
    node.restart();
    node.applyThrough(5);
    declareKeyspace();
  }

  private TestConnection subscribeToSession(String identityName) {
    connection = node.createConnection();
    connection.setIdentity(new Identity(identityName, Role.WRITER, List.of(PREFIX, "other")));
    subscribe(5, Subscribe.Mode.REPLICA).addDemand(new StreamDemand(0, SESSION_ID));
    return connection;
  }

  private Subscription subscribe(long revision, Subscribe.Mode mode) {
    Subscription subscription =
        feed.subscribe(
            connection,
            1,
            new Subscribe(revision, getMaskedHash(revision), mode, SCOPE),
            () -> true);
    scheduler.runForMillis(100);
    return subscription;
  }

  private long getMaskedHash(long revision) {
    return HistoryHashMask.maskHash(history.getHistoryHash(revision));
  }

  private void assertOnlyFailure(ErrorCode expectedCode) {
    assertThat(connection.getSentBatches()).isEmpty();
    assertLastFailure(connection, expectedCode);
  }

  /** Returns the revisions of the commits. */
  private List<Long> assertChain(List<ChangeBatch> batches, long baseRevision, long lastRevision) {
    List<Long> commitRevisions = new ArrayList<>();
    long revision = baseRevision;
    for (ChangeBatch batch : batches) {
      assertThat(batch.getBaseRevision()).isEqualTo(revision);
      assertThat(batch.getBaseHistoryHash()).isEqualTo(getMaskedHash(revision));
      revision = batch.getRevision();
      assertThat(batch.getHistoryHash()).isEqualTo(getMaskedHash(revision));
      for (ChangeCursor cursor = batch.openCursor(); cursor.nextCommit(); ) {
        commitRevisions.add(cursor.getRevision());
      }
    }
    assertThat(revision).isEqualTo(lastRevision);
    return commitRevisions;
  }
}
