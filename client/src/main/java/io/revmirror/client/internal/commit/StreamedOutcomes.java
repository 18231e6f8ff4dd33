package io.revmirror.client.internal.commit;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.TransactionId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Finds a mirror's own commits in its stream, which carries only committed batches. The caller has
 * to wait for that batch anyway (P6), so the leader can delay its reply and send many in one
 * packet. The reply still arrives, and ends the attempt if the stream has not. Loop-confined.
 */
public final class StreamedOutcomes {
  private final LongPredicate sessionSubscriber;
  private final Map<TransactionId, LongConsumer> handlers = new HashMap<>();

  /**
   * {@code sessionSubscriber} asks for the batches of a session at once, or returns false if there
   * is no current stream.
   */
  public StreamedOutcomes(LongPredicate sessionSubscriber) {
    this.sessionSubscriber = sessionSubscriber;
  }

  public void onBatchApplied(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    while (!handlers.isEmpty() && cursor.nextCommit()) {
      LongConsumer handler = handlers.remove(cursor.getTransactionId());
      if (handler != null) {
        handler.accept(cursor.getRevision());
      }
    }
  }

  /** Returns whether the commits of {@code sessionId} can be expected in the stream. */
  boolean subscribeSession(long sessionId) {
    return sessionSubscriber.test(sessionId);
  }

  void addHandler(TransactionId transactionId, LongConsumer onCommitted) {
    handlers.put(transactionId, onCommitted);
  }

  void removeHandler(TransactionId transactionId) {
    handlers.remove(transactionId);
  }
}
