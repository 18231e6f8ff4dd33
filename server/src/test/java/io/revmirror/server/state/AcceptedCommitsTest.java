package io.revmirror.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch of another term arrives at the revision of a commit that this node has accepted. */
class AcceptedCommitsTest {
  private static final byte[] OWN_KEY = Keys.fromString("own");
  private static final byte[] OTHER_KEY = Keys.fromString("other");

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final ReplicatedState state = new ReplicatedState(engine, new byte[0], 1 << 17);

  @BeforeEach
  void acceptCommit() {
    ChangedPositions positions = new ChangedPositions(0, 0);
    positions.addKey(OWN_KEY);
    state.getConflictWindow().recordCommit(positions, 2);
    state.recordProposal(createBatch(OWN_KEY), /* changesCatalog= */ false);
  }

  @Test
  void otherBatchIsRefusedWhileTheCommitIsRecorded() {
    assertThatIllegalStateException().isThrownBy(() -> state.apply(createBatch(OTHER_KEY)));
  }

  @Test
  void otherBatchReplacesTheDiscardedCommit() {
    state.discardAcceptedCommits();
    state.apply(createBatch(OTHER_KEY));

    assertThat(state.getConflictWindow().findKeyChange(OWN_KEY, 1)).isNull();
    assertThat(state.getConflictWindow().findKeyChange(OTHER_KEY, 1)).isNotNull();
  }

  private static ChangeBatch createBatch(byte[] key) {
    return new ChangeBatchBuilder(1, 0)
        .beginCommit(TransactionId.NONE)
        .putRow(key, new byte[0], 2, 1)
        .endCommit()
        .build(new BatchMetadata(0, BatchMark.NONE, 0, List.of()).encode(new byte[0]));
  }
}
