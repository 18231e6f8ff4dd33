package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EngineApplyTest {
  private static final byte[] KEY = {1};
  private static final byte[] OTHER_KEY = {2};
  private static final byte[] VALUE = {3};
  private static final byte[] INDEX_KEY = {4};
  private static final IndexSpec SPEC = RandomHistory.createSpec(1);

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final EngineView applied = engine.getWriterView();

  @BeforeEach
  void publishOneIndexedRow() {
    applyCommit(
        commit ->
            commit
                .putIndex(IndexDefinition.ofBuilding(1, SPEC, new byte[0]))
                .putRow(KEY, VALUE, 2, 1)
                .addIndexEntry(1, INDEX_KEY, KEY));
    engine.publish();
  }

  @Test
  void appliedBatchStaysInvisibleUntilPublished() {
    applyCommit(commit -> commit.putRow(OTHER_KEY, VALUE, 3, 1));
    engine.reclaimMemory();
    assertThat(applied.getModRevision(OTHER_KEY)).isEqualTo(3);
    assertThat(engine.getRevision()).isEqualTo(2);
    assertThat(engine.openView().getRow(OTHER_KEY)).isNull();
    engine.publish();
    assertThat(engine.openView().getModRevision(OTHER_KEY)).isEqualTo(3);
  }

  @Test
  void batchFromAnotherHistoryOrAfterAGapChangesNothing() {
    for (ChangeBatchBuilder builder :
        List.of(
            new ChangeBatchBuilder(3, applied.getHistoryHash()),
            new ChangeBatchBuilder(2, applied.getHistoryHash() + 1))) {
      builder.beginCommit(TransactionId.NONE).putRow(OTHER_KEY, VALUE, 3, 1).endCommit();
      assertThatIllegalArgumentException().isThrownBy(() -> engine.apply(builder.build()));
    }
    engine.publish();
    assertThat(engine.openView().getRow(OTHER_KEY)).isNull();
  }

  @Test
  void listOfBatchesReportsEachDigestOrChangesNothing() {
    ChangeBatch first = createPut(2, applied.getHistoryHash());
    ChangeBatch second = createPut(3, first.getHistoryHash());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> engine.applyBatches(List.of(first, first)));
    long[] digests = engine.applyBatches(List.of(first, second));

    assertThat(digests).hasSize(2).doesNotHaveDuplicates().endsWith(applied.recomputeDigest());
    assertThat(applied.getModRevision(OTHER_KEY)).isEqualTo(4);
  }

  private static ChangeBatch createPut(long baseRevision, long baseHistoryHash) {
    return new ChangeBatchBuilder(baseRevision, baseHistoryHash)
        .beginCommit(TransactionId.NONE)
        .putRow(OTHER_KEY, VALUE, 3, baseRevision - 1)
        .endCommit()
        .build();
  }

  @Test
  void partiallyAppliedBatchIsNeverPublished() {
    assertThatThrownBy(
            () ->
                applyCommit(
                    commit ->
                        commit.putRow(KEY, VALUE, 2, 2).addIndexEntry(1, INDEX_KEY, OTHER_KEY)))
        .isInstanceOf(MalformedDataException.class);
    assertThatIllegalStateException().isThrownBy(engine::publish);
    assertThatIllegalStateException().isThrownBy(() -> applied.getRow(KEY));
    assertThat(engine.reclaimMemory()).isFalse();
    assertThat(engine.openView().getModRevision(KEY)).isEqualTo(2);
  }

  @Test
  void redundantChangesHaveNoEffect() {
    long digest = applied.getDigest();
    applyCommit(
        commit ->
            commit
                .addIndexEntry(1, INDEX_KEY, KEY)
                .removeIndexEntry(1, new byte[] {5}, KEY)
                .removeIndexEntry(1, INDEX_KEY, OTHER_KEY)
                .deleteRow(OTHER_KEY));
    assertThat(applied.countIndex(1, KeyRange.ALL)).isOne();
    assertThat(applied.getDigest()).isEqualTo(digest);
  }

  @Test
  void indexKeyThatExtendsAnotherIsRefused() {
    assertThatThrownBy(() -> applyCommit(commit -> commit.addIndexEntry(1, new byte[] {4, 4}, KEY)))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void failedIndexHasNoMembers() {
    applyCommit(commit -> commit.putIndex(IndexDefinition.ofFailed(1, SPEC, "cause")));
    applyCommit(commit -> commit.addIndexEntry(1, INDEX_KEY, KEY));
    assertThat(applied.countIndex(1, KeyRange.ALL)).isZero();
    assertThat(applyCommit(commit -> commit.deleteRow(KEY))).isZero();
  }

  @Test
  void digestChangesWithEveryRowAndMember() {
    assertThat(
            List.of(
                applied.getDigest(),
                applyCommit(commit -> commit.removeIndexEntry(1, INDEX_KEY, KEY)),
                applyCommit(commit -> commit.addIndexEntry(1, new byte[] {5}, KEY)),
                applyCommit(commit -> commit.putRow(KEY, VALUE, 2, 1)),
                applyCommit(commit -> commit.putRow(OTHER_KEY, VALUE, 6, 1))))
        .doesNotHaveDuplicates();
  }

  @Test
  void applyingDuringAWriterViewScanFailsTheScan() {
    applyCommit(commit -> commit.putRow(OTHER_KEY, VALUE, 3, 1));
    RowVisitor deletingVisitor =
        _ -> {
          applyCommit(commit -> commit.deleteRow(OTHER_KEY));
          return true;
        };
    assertThatThrownBy(() -> applied.scanRows(KeyRange.ALL, false, deletingVisitor))
        .isInstanceOf(ConcurrentModificationException.class);
  }

  /** Returns the digest after the commit. */
  private long applyCommit(Consumer<ChangeBatchBuilder> changes) {
    var builder = new ChangeBatchBuilder(applied.getRevision(), applied.getHistoryHash());
    changes.accept(builder.beginCommit(TransactionId.NONE));
    assertThat(engine.applyBatches(List.of(builder.endCommit().build())))
        .containsExactly(applied.recomputeDigest());
    return applied.getDigest();
  }
}
