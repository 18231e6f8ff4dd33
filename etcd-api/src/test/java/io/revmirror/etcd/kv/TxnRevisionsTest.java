package io.revmirror.etcd.kv;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusRuntimeException;
import io.revmirror.engine.Engine;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.etcd.RandomRequests;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.commit.ProcedureResult;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.PendingState;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TxnRevisionsTest {

  private static final int OVERTAKING_COMMIT_COUNT = 3;

  @AutoClose private final ResponseMemory memory = new ResponseMemory(Long.MAX_VALUE);
  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final PendingState state =
      new PendingState(new ReplicatedState(engine, new byte[0], 1 << 20));

  @Test
  void rebasedResponseEqualsThatOfALaterExecution() {
    RandomRequests requests = new RandomRequests(new Random(1));
    int comparedCount = 0;
    for (int index = 0; index < 5000; index++) {
      try {
        comparedCount += compareExecutions(requests.createTransaction(state.getRevision(), 2));
      } catch (CommitException | StatusRuntimeException _) {
        // The request is invalid, or reads a revision that the engine lacks.
      }
    }
    assertThat(comparedCount).isGreaterThan(1000);
  }

  /** Returns 1 if the executions were compared, and 0 if the leader would execute again. */
  private int compareExecutions(TxnRequest request) {
    TxnValidator.validateRequest(request, Identity.LOOPBACK);
    long evaluatedRevision = state.getRevision();
    EncodedTxnResponse early = executeRequest(request, state.createDraft(1 << 20));
    for (int count = 0; count < OVERTAKING_COMMIT_COUNT; count++) {
      state.addCommit(state.createDraft(1 << 20).buildChangeSet());
    }
    if (TxnRevisions.hasFilterBetween(request, evaluatedRevision + 1, state.getRevision() + 1)) {
      return 0;
    }
    CommitDraft draft = state.createDraft(1 << 20);
    EncodedTxnResponse expected = executeRequest(request, draft);
    state.addCommit(draft.buildChangeSet());
    var result =
        new ProcedureResult<>(
            early, draft.getRevision(), evaluatedRevision, OVERTAKING_COMMIT_COUNT);
    assertThat(TxnRevisions.rebaseResponse(request, result).build()).isEqualTo(expected);
    return 1;
  }

  private EncodedTxnResponse executeRequest(TxnRequest request, CommitDraft draft) {
    draft.openLeases(state);
    return state.readState(
        () ->
            new TxnExecutor(
                    engine.getWriterView(),
                    draft,
                    new RowLeases(
                        new LeaseTable(new byte[0], 0), draft, Lease.UNRESTRICTED_SCOPE_ID),
                    0,
                    List.of(),
                    new PageCounts(),
                    draft.getMeter(),
                    memory)
                .executeTransaction(request)
                .build());
  }
}
