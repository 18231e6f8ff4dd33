package io.revmirror.server.commit;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.commit.Write;

/** A client session that numbers its own requests. */
final class TestSession {
  private final TestLeader leader;
  private final long sessionId;
  private long lastSequence;

  TestSession(TestLeader leader) {
    this.leader = leader;
    this.sessionId = ((SessionOpened) leader.call(0, new OpenSession())).sessionId();
  }

  /** Starts a transaction that reads at the committed revision. */
  TestTransaction beginTransaction() {
    return beginTransactionAt(leader.getView().getRevision());
  }

  TestTransaction beginTransactionAt(long readRevision) {
    return new TestTransaction(leader, new TransactionId(sessionId, ++lastSequence), readRevision);
  }

  /** Creates an index, runs its backfill to the end and returns its definition. */
  IndexDefinition createIndex(IndexSpec spec) {
    beginTransaction().addWrite(new Write.CreateIndex(spec)).expectCommit();
    return leader.getView().getCatalog().findByName(spec.name());
  }
}
