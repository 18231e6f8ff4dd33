package io.revmirror.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.revmirror.cli.CommandRun;
import io.revmirror.client.ChangeFeed;
import io.revmirror.client.FeedCommit;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.metrics.FeedMetrics;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class ChangeFeedTest extends BackupFixture {
  private static final FeedOptions FROM_START = FeedOptions.DEFAULT.withStartAfter(1);

  @Test
  void deliversWholeCommitsUnderThePrefixWithPreviousRowsAndResumes() throws InterruptedException {
    commitWrites("", "a/1=old", "b/1=old");
    FeedOptions options = FeedOptions.DEFAULT.withKeyPrefix("a/");
    FeedPosition position;
    try (ChangeFeed feed = client.subscribe(options)) {
      long revision = commitWrites("OPS-7", "a/1=new", "a/2=x", "b/1=new");
      commitWrites("", "b/1", "a/absent");
      commitWrites("", "a/1");

      FeedCommit commit = feed.pollCommit(TIMEOUT).orElseThrow();
      assertThat(commit.getRevision()).isEqualTo(revision);
      assertThat(commit.getOrigin().orElseThrow().reason()).isEqualTo("OPS-7");
      assertThat(formatCommit(commit)).isEqualTo("a/1:old>new a/2:>x");
      assertThat(commit.getChanges(Table.ofStrings("a/")).getFirst().getPreviousRow().orElseThrow())
          .extracting(Row::key, Row::value, Row::modRevision)
          .containsExactly("1", "old", 2L);
      assertFailure(() -> commit.getChanges(ROWS), ErrorCode.OUT_OF_SCOPE);
      position = FeedPosition.parse(commit.getPosition() + "\r\n");
      assertThat(feed.getPosition()).isEqualTo(position);
    }

    try (ChangeFeed feed = client.subscribe(options.withStartAfter(position))) {
      assertThat(pollCommits(feed, 1)).containsExactly("a/1:new>");
      long otherRevision = commitWrites("", "b/2=x");
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  feed.pollCommit(Duration.ofMillis(50)).isEmpty()
                      && feed.getPosition().revision() == otherRevision);
      SimpleMeterRegistry registry = new SimpleMeterRegistry();
      new FeedMetrics(feed).bindTo(registry);
      assertThat(registry.get("revmirror.feed.revision").gauge().value())
          .isEqualTo((double) otherRevision);
      assertThat(registry.get("revmirror.feed.commits").functionCounter().count()).isOne();

      client.close();
      assertFailure(() -> feed.pollCommit(TIMEOUT), ErrorCode.CLOSED);
    }
  }

  @Test
  void gapIsAnErrorUnlessTheBackupHasTheCommits() throws InterruptedException {
    commitWrites("", "a=1", "b=1", "other=1");
    waitUntilSaved();
    long revision = commitWrites("", "a=2");
    commitWrites("", "a=3", "b");
    commitWrites("", "b=4");
    waitUntilSaved();
    runCommand("compact").waitForJson(0);
    commitWrites("", "a=5");
    FeedOptions options = FeedOptions.DEFAULT.withStartAfter(revision);

    try (ChangeFeed feed = client.subscribe(options)) {
      assertFailure(() -> feed.pollCommit(TIMEOUT), ErrorCode.COMPACTED);
      assertFailure(() -> feed.pollCommit(TIMEOUT), ErrorCode.COMPACTED);
      assertThat(feed.getPosition().revision()).isEqualTo(revision);
    }
    try (ChangeFeed feed = client.subscribe(options.withBackupDirectory(backupDirectory))) {
      assertThat(pollCommits(feed, 3)).containsExactly("a:2>3 b:1>", "b:>4", "a:3>5");
      commitWrites("", "other=6");
      assertThat(pollCommits(feed, 1)).containsExactly("other:1>6");
      assertThat(feed.getStatistics().backupCommitCount()).isBetween(2L, 3L);
    }
    assertThat(
            runOnBackup("watch --previous --limit=1 --after=" + revision).waitForOutput().lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"value\":\"3\"", "\"previous\":{\"value\":\"2\""),
            line ->
                assertThat(line)
                    .contains("\"delete\"", "\"previous\":{\"value\":\"1\"", "last_in_commit"));
  }

  @Test
  void backupYieldsPreviousValuesOfTheMaximumSize() throws InterruptedException {
    String first = "1".repeat(Limits.MAX_VALUE_BYTES);
    String second = "2".repeat(Limits.MAX_VALUE_BYTES - 1);
    long revision = commitWrites("", "a=" + first);
    waitUntilSaved();
    commitWrites("", "a=" + second);
    commitWrites("", "a=3", "b=" + first);
    commitWrites("", "a=4", "b");
    waitUntilSaved();
    runCommand("compact").waitForJson(0);

    try (ChangeFeed feed =
        client.subscribe(
            FeedOptions.DEFAULT.withStartAfter(revision).withBackupDirectory(backupDirectory))) {
      assertThat(pollCommits(feed, 3))
          .map(commit -> commit.replace(first, "first").replace(second, "second"))
          .containsExactly("a:first>second", "a:second>3 b:>first", "a:3>4 b:first>");
      assertThat(feed.getStatistics().backupCommitCount()).isEqualTo(3);
    }
  }

  @Test
  void gapInTheBackupIsAnError() throws IOException, InterruptedException {
    commitWrites("", "a=1");
    waitUntilSaved();
    backup.close();
    commitWrites("", "a=unsaved");
    runCommand("compact").waitForJson(0);
    startBackup(BackupSchedule.DEFAULT);
    waitUntilSaved();

    try (ChangeFeed feed = client.subscribe(FROM_START.withBackupDirectory(backupDirectory))) {
      assertThat(pollCommits(feed, 1)).containsExactly("a:>1");
      assertThatThrownBy(() -> feed.pollCommit(TIMEOUT))
          .hasMessageContaining("the backup has a gap");
    }
  }

  @Test
  void runningFeedKeepsItsPreviousRowsAcrossACompaction() throws InterruptedException {
    String value = "x".repeat(600_000);
    try (ChangeFeed feed = client.subscribe(FeedOptions.DEFAULT)) {
      commitWrites("", "first=x");
      assertThat(pollCommits(feed, 1)).hasSize(1);
      for (int index = 0; index < 3; index++) {
        commitWrites("", "a=" + index + value, "b=" + index + value, "c=" + index + value);
      }
      runCommand("compact").waitForJson(0);

      // The previous rows of one commit exceed a page.
      assertThat(pollCommits(feed, 3))
          .map(text -> text.replace(value, ""))
          .containsExactly("a:>0 b:>0 c:>0", "a:0>1 b:0>1 c:0>1", "a:1>2 b:1>2 c:1>2");
    }
  }

  @Test
  void feedOfAKeyspaceOmitsOtherRowsAlsoFromTheBackup() throws InterruptedException {
    commitWrites("", "a/1=1", "b/1=1");
    client.createKeyspace("a/");
    client.waitForKeyspace("a/", TIMEOUT);
    waitUntilSaved();
    runCommand("compact").waitForJson(0);

    try (Mirror mirror =
            Mirror.builder().endpoints(cluster.getEndpoints()).keyspaces("a/").connect();
        ChangeFeed feed = mirror.subscribe(FROM_START.withBackupDirectory(backupDirectory))) {
      assertThat(pollCommits(feed, 1)).containsExactly("a/1:>1");
      commitWrites("", "b/1=2");
      commitWrites("", "a/1=3", "b/1=3");
      FeedCommit commit = feed.pollCommit(TIMEOUT).orElseThrow();
      assertThat(formatCommit(commit)).isEqualTo("a/1:1>3");
      assertThat(mirror.read(View::getRevision).value()).isEqualTo(commit.getRevision());
      assertFailure(() -> commit.getChanges(Table.ofStrings("b/")), ErrorCode.OUT_OF_SCOPE);
    }
  }

  @Test
  void restoredClusterRefusesAPositionThatItsBackupHas() throws IOException, InterruptedException {
    FeedPosition position = commitAndGetPosition("a=1");
    waitUntilSaved();

    restoreCluster(backupDirectory.toString());

    assertFailure(
        () -> client.subscribe(FeedOptions.DEFAULT.withStartAfter(position)),
        ErrorCode.HISTORY_MISMATCH);
    assertThat(getErrorCode(runOnBackup("watch --after=" + position)))
        .isEqualTo("HISTORY_MISMATCH");
    assertThat(getErrorCode(runOnBackup("watch --after=1"))).isEqualTo("CLUSTER_MISMATCH");
  }

  @Test
  void recoveredClusterContinuesOnlyAKeptPosition() throws IOException, InterruptedException {
    FeedPosition kept = commitAndGetPosition("a=kept");
    Path oldDisk = copyDisk(cluster.getDataDirectory(1));
    FeedPosition lost = commitAndGetPosition("a=lost");
    waitUntilSaved();
    backup.close();

    recoverAndCommit(oldDisk);
    runCommand("compact").waitForJson(0);

    assertFailure(
        () -> client.subscribe(FeedOptions.DEFAULT.withStartAfter(lost)),
        ErrorCode.HISTORY_MISMATCH);
    try (ChangeFeed feed = client.subscribe(FROM_START.withBackupDirectory(backupDirectory))) {
      assertThat(pollCommits(feed, 1)).containsExactly("a:>kept");
      assertFailure(() -> feed.pollCommit(TIMEOUT), ErrorCode.HISTORY_MISMATCH);
    }
    try (ChangeFeed feed = client.subscribe(FeedOptions.DEFAULT.withStartAfter(kept))) {
      assertThat(feed.getPosition().revision()).isEqualTo(kept.revision());
    }
  }

  @Test
  void positionOfAReusedRevisionIsRefused() throws IOException, InterruptedException {
    backup.close();
    Path clusterDirectory = directory.resolve("cluster");
    Path initialCopy = copyDisk(clusterDirectory);
    FeedPosition abandoned = commitAndGetPosition("a=abandoned");
    restoreDisk(initialCopy, clusterDirectory);
    reconnectClient();
    FeedOptions options = FeedOptions.DEFAULT.withStartAfter(abandoned);

    assertFailure(() -> client.subscribe(options), ErrorCode.HISTORY_MISMATCH);
    assertThat(commitWrites("", "a=other")).isEqualTo(abandoned.revision());
    assertFailure(() -> client.subscribe(options), ErrorCode.HISTORY_MISMATCH);
  }

  @Test
  void watchPrintsItsProgressAndRefusesATruncatedPosition() throws InterruptedException {
    CommandRun watch = runCommand("watch a/ --progress --limit=1 --after=1");
    FeedPosition position = commitAndGetPosition("b/1=x");
    String line = "{\"revision\":2,\"op\":\"progress\",\"position\":\"" + position + "\"}";
    await().atMost(TIMEOUT).until(() -> watch.output().toString().contains(line));
    commitWrites("", "a/1=x");

    assertThat(watch.waitForOutput()).doesNotContain("b/1", "previous");
    assertThat(
            runCommand("watch --after=" + position.toString().substring(0, 40))
                .waitForJson(2)
                .toString())
        .contains("--after must be a position");
  }

  private FeedPosition commitAndGetPosition(String write) throws InterruptedException {
    try (ChangeFeed feed = client.subscribe(FeedOptions.DEFAULT.withPreviousRows(false))) {
      commitWrites("", write);
      FeedCommit commit = feed.pollCommit(TIMEOUT).orElseThrow();
      assertThatThrownBy(commit.getChanges(ROWS).getFirst()::getPreviousRow)
          .isInstanceOf(IllegalStateException.class);
      return commit.getPosition();
    }
  }

  private static List<String> pollCommits(ChangeFeed feed, int commitCount)
      throws InterruptedException {
    List<String> commits = new ArrayList<>();
    while (commits.size() < commitCount) {
      commits.add(formatCommit(feed.pollCommit(TIMEOUT).orElseThrow()));
    }
    return commits;
  }

  /** Returns {@code key:previous>value} for each change. */
  private static String formatCommit(FeedCommit commit) {
    return commit.getChanges(Table.RAW).stream()
        .map(
            change ->
                change.getKey()
                    + ":"
                    + formatRow(change.getPreviousRow())
                    + ">"
                    + formatRow(change.getRow()))
        .collect(Collectors.joining(" "));
  }

  private static String formatRow(Optional<Row<byte[]>> row) {
    return row.map(present -> new String(present.value(), UTF_8)).orElse("");
  }

  private static void assertFailure(ThrowingCallable call, ErrorCode expectedCode) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            RevmirrorException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
