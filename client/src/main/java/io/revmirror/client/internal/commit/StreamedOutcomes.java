package io.revmirror.client.internal.commit;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.stream.StreamDemand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes a mirror's commits from its stream, which carries only committed batches. It decides
 * which commits to expect there, tells the source which batches callers wait for, and finds the
 * commits in the applied batches. Loop-confined.
 *
 * <p>The caller has to wait for its batch anyway (P6), so the leader can delay its reply to an
 * expected commit and send many in one packet. The reply still arrives, and ends the attempt if the
 * stream has not.
 */
public final class StreamedOutcomes {
  /** The stream of a mirror. */
  public interface Stream {
    /** Returns the keys whose changes the stream carries. */
    Scope getScope();

    /** Returns whether there is a source, and the copy is current. */
    boolean isServing();

    /** Sends {@code demand} to the source, if there is one. */
    void sendDemand(StreamDemand demand);

    /** Receives a future that completes with whether the commit was found in a batch. */
    void onCommitExpected(CompletableFuture<Boolean> arrival);
  }

  private record ExpectedCommit(
      Consumer<Committed> onCommitted, CompletableFuture<Boolean> arrival) {}

  private final @Nullable Stream stream;
  private final Map<TransactionId, ExpectedCommit> expectedCommits = new HashMap<>();
  private long demandedSessionId;
  private long demandedRevision;

  /** {@code stream} is null for a client without a mirror. */
  public StreamedOutcomes(@Nullable Stream stream) {
    this.stream = stream;
  }

  /**
   * Passes {@code demand} to the source, unless it repeats the last one. A higher revision does not
   * cover it, because that one may never exist.
   */
  public void addDemand(StreamDemand demand) {
    boolean isOwnCommit = demand.sessionId() != 0;
    if (stream == null) {
      return;
    }
    boolean isNewSession = isOwnCommit && demand.sessionId() != demandedSessionId;
    // A commit that changes nothing has another's revision, which a partial stream does not carry.
    boolean isNewRevision =
        demand.revision() != 0
            && demand.revision() != demandedRevision
            && (!isOwnCommit || !stream.getScope().isAll());
    if (isNewSession || isNewRevision) {
      demandedRevision = demand.revision() != 0 ? demand.revision() : demandedRevision;
      demandedSessionId = isOwnCommit ? demand.sessionId() : demandedSessionId;
      stream.sendDemand(demand);
    }
  }

  /** Returns the last revision and session demanded, with which each new subscription starts. */
  public StreamDemand getDemand() {
    return new StreamDemand(demandedRevision, demandedSessionId);
  }

  /** Called when the copy is discarded, because the next history may have lower revisions. */
  public void clearDemandedRevision() {
    demandedRevision = 0;
  }

  /** Completes the commits of {@code batch}, which must already be visible to readers. */
  public void onBatchApplied(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    while (!expectedCommits.isEmpty() && cursor.nextCommit()) {
      ExpectedCommit expected = expectedCommits.remove(cursor.getTransactionId());
      if (expected != null) {
        expected
            .onCommitted()
            .accept(new Committed(cursor.getRevision(), cursor.countDeletedRows()));
        expected.arrival().complete(true);
      }
    }
  }

  /**
   * Returns whether the stream will carry the commit if it succeeds. If so, {@code onCommitted}
   * receives its reply at most once, until {@link #cancelExpectation} is called.
   */
  boolean tryExpectCommit(
      TransactionId transactionId, List<Write> writes, Consumer<Committed> onCommitted) {
    cancelExpectation(transactionId);
    if (stream == null || !hasPutOrUpdate(writes)) {
      return false;
    }
    addDemand(new StreamDemand(0, transactionId.sessionId()));
    if (!stream.isServing() || !containsWrites(stream.getScope(), writes)) {
      return false;
    }
    ExpectedCommit expected = new ExpectedCommit(onCommitted, new CompletableFuture<>());
    expectedCommits.put(transactionId, expected);
    stream.onCommitExpected(expected.arrival());
    return true;
  }

  /** A commit that changes nothing is not streamed. */
  private static boolean hasPutOrUpdate(List<Write> writes) {
    for (Write write : writes) {
      if (write instanceof Write.Put || write instanceof Write.Update) {
        return true;
      }
    }
    return false;
  }

  /** A partial stream would lack the commit, or some of the rows that it has deleted. */
  private static boolean containsWrites(Scope scope, List<Write> writes) {
    return scope.isAll()
        || writes.stream()
            .allMatch(
                write ->
                    switch (write) {
                      case Write.Put put -> scope.containsKey(put.key());
                      case Write.Delete delete -> scope.containsKey(delete.key());
                      case Write.Update update -> scope.containsKey(update.key());
                      default -> false;
                    });
  }

  void cancelExpectation(TransactionId transactionId) {
    ExpectedCommit expected = expectedCommits.remove(transactionId);
    if (expected != null) {
      expected.arrival().complete(false);
    }
  }
}
