package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.server.state.BatchMark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CommitPipelineTest {
  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @Test
  void batchesHaveOrigins() {
    session.beginTransaction().putRow("key", "value").expectCommit();
    assertThat(OriginSection.readOrigins(leader.getLastBatch()))
        .map(Optional::isPresent)
        .containsExactly(true);
  }

  @Test
  void bulkClientIsRefusedPastItsBoundAndDoesNotDelayOthers() {
    TestSession bulk = new TestSession(leader);
    List<CompletableFuture<Message>> bulkReplies = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      bulkReplies.add(
          bulk.beginTransaction().putRow("bulk/" + index, "v".repeat(1 << 20)).submit());
    }
    long smallRevision = session.beginTransaction().putRow("small", "").expectCommit();

    assertThat(smallRevision).isLessThan(((Committed) bulkReplies.get(5).resultNow()).revision());
    TestTransaction.assertFailure(bulkReplies.getLast().resultNow(), ErrorCode.OVERLOADED);
    assertThat(leader.getValue("bulk/39")).isNull();
  }

  @Test
  void requestIsAcceptedOnlyBeforeItsDeadlineAndKeepsItsId() {
    TestTransaction late =
        session.beginTransaction().putRow("a", "").expireAfter(Duration.ofSeconds(1));
    leader.advanceTime(Duration.ofSeconds(1));
    late.expectFailure(ErrorCode.REQUEST_EXPIRED);
    assertThat(leader.getValue("a")).isNull();

    assertThat(late.expireAfter(Duration.ofSeconds(1)).expectCommit()).isEqualTo(2);
  }

  @Test
  void pausedPipelineProposesNothingUntilResumed() {
    leader.getPipeline().setPaused(true);
    var reply = session.beginTransaction().putRow("a", "").submit();
    assertThat(leader.commitNext()).isFalse();
    leader.getPipeline().setPaused(false);
    leader.commitAll();
    assertThat(reply.resultNow()).isEqualTo(new Committed(2));
  }

  @Test
  void marksCheckpointsAndCompactionsOnRequest() {
    var _ = leader.getPipeline().proposeMark(BatchMark.CHECKPOINT);
    session.beginTransaction().putRow("a", "v").expectCommit();
    var compaction = leader.getPipeline().proposeMark(BatchMark.COMPACTION);
    leader.commitAll();

    assertThat(compaction.resultNow()).isEqualTo(2);
    assertThat(leader.getMarks())
        .filteredOn(mark -> mark != BatchMark.NONE)
        .containsExactly(BatchMark.CHECKPOINT, BatchMark.COMPACTION);
  }

  @Test
  void procedureThatThrowsWritesNothing() {
    Procedure<Object> procedure =
        draft -> {
          draft.putRow(Keys.fromString("a"), new byte[0]);
          throw new IllegalStateException("compare failed");
        };
    var result = leader.getPipeline().submitProcedure(0, 0, procedure);
    leader.commitAll();

    assertThat(result.exceptionNow()).hasMessage("compare failed");
    assertThat(leader.getValue("a")).isNull();
  }
}
