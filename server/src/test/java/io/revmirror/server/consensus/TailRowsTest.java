package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.read.SkippedRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TailRowsTest {
  private static final int KEY_COUNT = 40;

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final List<SkippedRange> ranges = new ArrayList<>();
  private final List<Long> commitRevisions = new ArrayList<>(List.of(1L));

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  /** Leaders change, passes omit keys, and later recoveries interrupt with overlapping tails. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void revisionsKeepTheirOrderAndStayDistinct(int seed) {
    Random random = new Random(seed);
    for (int index = 0; index < 60; index++) {
      commitChanges(builder -> putRandomRows(builder, random));
    }
    List<Integer> expectedRanks = listRevisionRanks();

    for (int recoveryCount = random.nextInt(3); recoveryCount > 0; recoveryCount--) {
      skipRevisions(random);
      renumberRows(random, random.nextInt(60));
    }
    skipRevisions(random);
    while (!renumberRows(random, 1 + random.nextInt(40))) {
      assertThat(commitRevisions).hasSizeLessThan(2000);
    }

    assertThat(listRevisionRanks()).isEqualTo(expectedRanks);
    assertThat(listRevisions()).noneMatch(value -> SkippedRange.requiresRenumbering(value, ranges));
    assertThat(listRevisions()).allMatch(commitRevisions::contains);
  }

  @Test
  void commitAboveTheSizeLimitIsSplitAndPrecedesTheNext() {
    commitChanges(
        builder -> {
          for (int index = 0; index < 10; index++) {
            builder.putRow(Keys.fromString("large" + index), new byte[1_000_000], 2, 1);
          }
        });
    commitChanges(builder -> builder.putRow(Keys.fromString("a"), new byte[1], 3, 1));
    ranges.add(SkippedRange.ofRecovery(1, 3, 100, true));
    applyCommit(createBuilder().skipToRevision(100), _ -> {});

    assertThat(renumberRows(new Random(1), 10)).isTrue();

    assertThat(listRevisions()).startsWith(102L, 103L, 101L, 101L).endsWith(101L, 102L);
  }

  private void putRandomRows(ChangeBatchBuilder builder, Random random) {
    Set<Integer> keyNumbers = new HashSet<>(random.ints(2, 0, KEY_COUNT).boxed().toList());
    try (EngineView view = engine.openView()) {
      for (int keyNumber : keyNumbers) {
        byte[] key = Keys.fromString("key" + keyNumber);
        StoredRow row = view.getRow(key);
        builder.putRow(key, key, row == null ? view.getRevision() + 1 : row.createRevision(), 1);
      }
    }
  }

  private void skipRevisions(Random random) {
    long lastRevision = engine.getRevision();
    long firstRevision = lastRevision + 1_000_000;
    long committedRevision = commitRevisions.get(random.nextInt(commitRevisions.size()));
    ranges.add(SkippedRange.ofRecovery(committedRevision, lastRevision, firstRevision, true));
    applyCommit(createBuilder().skipToRevision(firstRevision), _ -> {});
  }

  /** Acts as a leader that stops after {@code maxCommitCount}, and returns whether it finished. */
  private boolean renumberRows(Random random, int maxCommitCount) {
    TailRows tailRows = new TailRows(List.copyOf(ranges), random.nextInt(3000));
    long lastRevision = engine.getRevision() + maxCommitCount;
    while (!tailRows.isComplete()) {
      List<TailRows.Commit> commits;
      try (EngineView view = engine.openView()) {
        commits = tailRows.runStep(view);
      }
      for (TailRows.Commit commit : commits) {
        while (engine.getRevision() < Math.min(commit.minRevision() - 1, lastRevision)) {
          commitChanges(_ -> {});
        }
        if (engine.getRevision() == lastRevision) {
          return false;
        }
        commitChanges(builder -> commit.rows().forEach(row -> putAgain(builder, row)));
      }
    }
    return true;
  }

  private void putAgain(ChangeBatchBuilder builder, StoredRow row) {
    long createRevision = SkippedRange.renumberRevision(row.createRevision(), ranges);
    builder.putRow(row.key(), row.value(), createRevision, row.version());
  }

  private void commitChanges(Consumer<ChangeBatchBuilder> changes) {
    applyCommit(createBuilder(), changes);
  }

  private ChangeBatchBuilder createBuilder() {
    try (EngineView view = engine.openView()) {
      return new ChangeBatchBuilder(view.getRevision(), view.getHistoryHash());
    }
  }

  private void applyCommit(ChangeBatchBuilder builder, Consumer<ChangeBatchBuilder> changes) {
    changes.accept(builder.beginCommit(TransactionId.NONE));
    engine.apply(builder.endCommit().build());
    engine.publish();
    commitRevisions.add(engine.getRevision());
  }

  /** Returns the create and the mod revision of each row, in key order. */
  private List<Long> listRevisions() {
    List<Long> revisions = new ArrayList<>();
    try (EngineView view = engine.openView()) {
      view.scanRows(
          new KeyRange(new byte[0], null),
          false,
          row -> revisions.addAll(List.of(row.createRevision(), row.modRevision())));
    }
    return revisions;
  }

  private List<Integer> listRevisionRanks() {
    List<Long> sortedRevisions = listRevisions().stream().distinct().sorted().toList();
    return listRevisions().stream().map(sortedRevisions::indexOf).toList();
  }
}
