package io.revmirror.client.internal.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.stream.StreamDemand;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StreamedOutcomesTest {
  private static final byte[] KEY = {1};
  private static final List<Write> PUT = List.of(new Write.Put(KEY, KEY));
  private static final TransactionId FIRST_ID = new TransactionId(7, 1);
  private static final TransactionId SECOND_ID = new TransactionId(7, 2);

  private final RecordingStream stream = new RecordingStream();
  private final StreamedOutcomes outcomes = new StreamedOutcomes(stream);
  private final List<Long> revisions = new ArrayList<>();

  @Test
  void expectedCommitCompletesOnceWithItsOwnRevision() {
    assertThat(outcomes.tryExpectCommit(FIRST_ID, PUT, this::recordCommit)).isTrue();
    applyBatch(new TransactionId(8, 1), FIRST_ID, SECOND_ID);
    applyBatch(FIRST_ID);
    assertThat(revisions).containsExactly(12L);
    assertThat(stream.arrivals.getFirst()).isCompletedWithValue(true);
  }

  @Test
  void cancelledExpectationIgnoresTheBatch() {
    outcomes.tryExpectCommit(FIRST_ID, PUT, this::recordCommit);
    outcomes.cancelExpectation(FIRST_ID);
    applyBatch(FIRST_ID);
    assertThat(revisions).isEmpty();
    assertThat(stream.arrivals.getFirst()).isCompletedWithValue(false);
  }

  @Test
  void resentCommitReplacesItsExpectation() {
    outcomes.tryExpectCommit(FIRST_ID, PUT, revision -> revisions.add(-revision.revision()));
    outcomes.tryExpectCommit(FIRST_ID, PUT, this::recordCommit);
    applyBatch(FIRST_ID);
    assertThat(revisions).containsExactly(11L);
    assertThat(stream.arrivals.stream().map(CompletableFuture::resultNow))
        .containsExactly(false, true);
  }

  @Test
  void commitIsNotExpectedIfItMayChangeNothingOrThereIsNoStream() {
    assertThat(
            outcomes.tryExpectCommit(FIRST_ID, List.of(new Write.Delete(KEY)), this::recordCommit))
        .isFalse();
    assertThat(new StreamedOutcomes(null).tryExpectCommit(FIRST_ID, PUT, this::recordCommit))
        .isFalse();
    stream.isServing = false;
    assertThat(outcomes.tryExpectCommit(FIRST_ID, PUT, this::recordCommit)).isFalse();
    applyBatch(FIRST_ID);
    assertThat(revisions).isEmpty();
  }

  @Test
  void demandsAreSentOnceAndSummedForTheNextSource() {
    outcomes.tryExpectCommit(FIRST_ID, PUT, this::recordCommit);
    outcomes.tryExpectCommit(SECOND_ID, PUT, this::recordCommit);
    outcomes.addDemand(new StreamDemand(20, 0));
    outcomes.addDemand(new StreamDemand(20, 0));
    assertThat(stream.demands).containsExactly(new StreamDemand(0, 7), new StreamDemand(20, 0));
    assertThat(outcomes.getDemand()).isEqualTo(new StreamDemand(20, 7));
    outcomes.clearDemandedRevision();
    assertThat(outcomes.getDemand()).isEqualTo(new StreamDemand(0, 7));
  }

  @Test
  void demandOfAFutureRevisionDoesNotSuppressLaterDemands() {
    outcomes.addDemand(new StreamDemand(1_000_000, 0));
    outcomes.addDemand(new StreamDemand(20, 0));

    assertThat(stream.demands).endsWith(new StreamDemand(20, 0));
    assertThat(outcomes.getDemand()).isEqualTo(new StreamDemand(20, 0));
  }

  @Test
  void partialStreamIsExpectedToCarryOnlyCommitsInsideItsScope() {
    stream.scope = Scope.of(List.of(KEY));
    List<Write> mixedWrites = List.of(PUT.getFirst(), new Write.Delete(new byte[] {9}));

    assertThat(outcomes.tryExpectCommit(FIRST_ID, mixedWrites, this::recordCommit)).isFalse();
    assertThat(outcomes.tryExpectCommit(SECOND_ID, PUT, this::recordCommit)).isTrue();
    outcomes.addDemand(new StreamDemand(20, 7));

    assertThat(stream.demands).containsExactly(new StreamDemand(0, 7), new StreamDemand(20, 7));
  }

  private void recordCommit(Committed committed) {
    assertThat(committed.deletedCount()).isEqualTo(1);
    revisions.add(committed.revision());
  }

  private void applyBatch(TransactionId... transactionIds) {
    ChangeBatchBuilder builder = new ChangeBatchBuilder(10, 0);
    for (TransactionId transactionId : transactionIds) {
      builder.beginCommit(transactionId).deleteRow(KEY).deleteAbsentKey(new byte[] {2}).endCommit();
    }
    outcomes.onBatchApplied(builder.build());
  }

  private static final class RecordingStream implements StreamedOutcomes.Stream {
    final List<StreamDemand> demands = new ArrayList<>();
    final List<CompletableFuture<Boolean>> arrivals = new ArrayList<>();
    boolean isServing = true;
    Scope scope = Scope.ALL;

    @Override
    public Scope getScope() {
      return scope;
    }

    @Override
    public boolean isServing() {
      return isServing;
    }

    @Override
    public void sendDemand(StreamDemand demand) {
      demands.add(demand);
    }

    @Override
    public void onCommitExpected(CompletableFuture<Boolean> arrival) {
      arrivals.add(arrival);
    }
  }
}
