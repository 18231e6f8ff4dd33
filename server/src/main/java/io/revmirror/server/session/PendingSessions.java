package io.revmirror.server.session;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.state.Session;
import io.revmirror.server.state.SessionChange;
import io.revmirror.server.state.SessionTable;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.PendingState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader's copy of the session table. It runs ahead of the replicated table by the changes that
 * have yet to commit, and it adds each change to the open batch.
 */
public final class PendingSessions {
  /** Above this count the least recently active session expires early. */
  static final int MAX_SESSION_COUNT = 1 << 16;

  /** A watermark is replicated once it has advanced this far, instead of with every commit. */
  public static final int WATERMARK_STEP = 32;

  private final SessionTable table;
  private final PendingState pending;
  private final Batcher batcher;
  private final Environment environment;
  private final long startNanos;
  private final long startClockMillis;

  public PendingSessions(
      SessionTable table, PendingState pending, Batcher batcher, Environment environment) {
    this.table = table;
    this.pending = pending;
    this.batcher = batcher;
    this.environment = environment;
    this.startNanos = environment.nanoTime();
    this.startClockMillis = table.getClockMillis();
  }

  /** Advances the cluster clock by this leader's monotonic time, and returns it. */
  public long advanceClock() {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(environment.nanoTime() - startNanos);
    table.setClockMillis(startClockMillis + elapsedMillis);
    return table.getClockMillis();
  }

  public @Nullable Session findSession(TransactionId id) {
    return table.findSession(id.sessionId());
  }

  /** Opens a session. Its id is random, so a cluster restored from a backup does not reissue it. */
  public long openSession(long scopeId) {
    long sessionId;
    do {
      sessionId = environment.getRandom().nextLong(1, Long.MAX_VALUE);
    } while (table.findSession(sessionId) != null);
    recordChange(SessionChange.Type.OPEN, new TransactionId(sessionId, scopeId));
    expireSessions();
    return sessionId;
  }

  public void expireSessions() {
    Session oldest = table.findLeastRecentlyActive();
    while (oldest != null && isExpired(oldest) && batcher.hasCapacity()) {
      recordChange(SessionChange.Type.EXPIRE, new TransactionId(oldest.getId(), 0));
      oldest = table.findLeastRecentlyActive();
    }
  }

  /** Retains the request's unresolved outcomes, raises the watermark and returns the session. */
  public Session acknowledge(Session session, CommitRequest request) {
    for (long sequence : request.unresolvedSequences()) {
      // At or below the watermark the outcome is already discarded, and a fence could be false.
      if (sequence > session.getWatermark() && !session.isRetained(sequence)) {
        recordChange(SessionChange.Type.RETAIN, new TransactionId(session.getId(), sequence));
        session = requireNonNull(table.findSession(session.getId()));
      }
    }
    long advance = request.acknowledgedSequence() - session.getWatermark();
    if (advance >= WATERMARK_STEP || (advance > 0 && session.isFull())) {
      TransactionId watermark = new TransactionId(session.getId(), request.acknowledgedSequence());
      recordChange(SessionChange.Type.ACKNOWLEDGE, watermark);
      return requireNonNull(table.findSession(session.getId()));
    }
    return session;
  }

  /** Adds the commit to the open batch and records its outcome. */
  public void commit(TransactionId id, CommitAuthor author, ChangeSet changes) {
    if (changes.isEmpty()) {
      recordChange(SessionChange.Type.COMMIT_NO_OP, id);
    } else {
      batcher.addCommit(id, author, changes);
      table.recordCommit(id, changes.revision());
    }
  }

  public void fence(TransactionId id) {
    recordChange(SessionChange.Type.FENCE, id);
  }

  private boolean isExpired(Session leastRecentlyActive) {
    long idleMillis = table.getClockMillis() - leastRecentlyActive.getLastActiveMillis();
    return idleMillis > SessionTable.RETENTION_MILLIS
        || table.getSessionCount() > MAX_SESSION_COUNT;
  }

  private void recordChange(SessionChange.Type type, TransactionId id) {
    SessionChange change = new SessionChange(type, id, pending.getRevision());
    table.applyChange(change);
    batcher.addSessionChange(change);
  }
}
