package io.revmirror.server.session;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.batch.Batcher;
import io.revmirror.server.state.Session;
import io.revmirror.server.state.SessionChange;
import io.revmirror.server.state.SessionTable;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.PendingState;
import java.time.Duration;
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

  // No outcome may expire early (P2), so the table is bounded by limiting new ones. It cannot
  // exceed MAX_TABLE_BYTES by more than one request's retentions and MIN_OUTCOME_LIMIT outcomes in
  // each session, which gives 94 MiB. A checkpoint's manifest may have 128 MiB.

  /** From this size on, a session has room only for a full send window. */
  private static final long LIMITED_TABLE_BYTES = 32 << 20;

  private static final int LIMITED_OUTCOME_LIMIT = 2048;

  /** From this size on, a session has room only for a few concurrent commits. */
  private static final long NEARLY_FULL_TABLE_BYTES = 48 << 20;

  private static final int MIN_OUTCOME_LIMIT = 16;

  /** From this size on, no outcome is newly retained, and no resolution adds one. */
  private static final long MAX_TABLE_BYTES = 64 << 20;

  /**
   * A client may use a session for 45 minutes after its last commit, without reaching the store.
   */
  private static final long MAX_IDLE_MILLIS =
      SessionTable.RETENTION_MILLIS + Duration.ofMinutes(50).toMillis();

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

  /** Returns whether {@code session} must raise its watermark before its next commit. */
  public boolean isFull(Session session) {
    return session.isFull() || session.getUnacknowledgedCount() >= getOutcomeLimit();
  }

  /** Returns the refusal of a commit whose session {@link #isFull}. */
  public Failure createFullFailure(TransactionId id) {
    return new Failure(
        ErrorCode.OVERLOADED,
        "the session of %s has too many unacknowledged outcomes; the limit is %d while the outcomes of all sessions take %d MiB"
            .formatted(id, getOutcomeLimit(), table.getEncodedBytes() >> 20));
  }

  /** Returns false if the table has no room for what {@link #acknowledge} would retain. */
  public boolean canAcknowledge(Session session, CommitRequest request) {
    return table.getEncodedBytes() < MAX_TABLE_BYTES
        || request.unresolvedSequences().stream()
            .noneMatch(sequence -> needsRetention(session, sequence));
  }

  /** Retains the request's unresolved outcomes, raises the watermark and returns the session. */
  public Session acknowledge(Session session, CommitRequest request) {
    for (long sequence : request.unresolvedSequences()) {
      if (needsRetention(session, sequence)) {
        recordChange(SessionChange.Type.RETAIN, new TransactionId(session.getId(), sequence));
        session = requireNonNull(table.findSession(session.getId()));
      }
    }
    long advance = request.acknowledgedSequence() - session.getWatermark();
    if (advance >= WATERMARK_STEP || (advance > 0 && isFull(session))) {
      TransactionId watermark = new TransactionId(session.getId(), request.acknowledgedSequence());
      recordChange(SessionChange.Type.ACKNOWLEDGE, watermark);
      return requireNonNull(table.findSession(session.getId()));
    }
    return session;
  }

  /** Records the outcome of an accepted commit, which is in the open batch unless it is empty. */
  public void recordCommit(TransactionId id, ChangeSet changes) {
    if (changes.isEmpty()) {
      recordChange(SessionChange.Type.COMMIT_NO_OP, id);
    } else {
      table.recordCommit(id, changes.revision());
    }
  }

  public void fence(TransactionId id) {
    recordChange(SessionChange.Type.FENCE, id);
  }

  /**
   * Fences {@code id} for a resolution. Without room for an outcome, it also fences the session's
   * lower sequences that have none, which takes no space.
   */
  public void fenceWithinLimits(Session session, TransactionId id) {
    boolean hasRoom = !session.isFull() && table.getEncodedBytes() < MAX_TABLE_BYTES;
    if (hasRoom) {
      fence(id);
    } else {
      recordChange(SessionChange.Type.FENCE_THROUGH, id);
    }
  }

  /** At or below the watermark the outcome is already discarded, and a fence could be false. */
  private static boolean needsRetention(Session session, long sequence) {
    return sequence > session.getWatermark() && !session.isRetained(sequence);
  }

  private int getOutcomeLimit() {
    long tableBytes = table.getEncodedBytes();
    if (tableBytes < LIMITED_TABLE_BYTES) {
      return Session.MAX_OUTCOME_COUNT;
    }
    return tableBytes < NEARLY_FULL_TABLE_BYTES ? LIMITED_OUTCOME_LIMIT : MIN_OUTCOME_LIMIT;
  }

  private boolean isExpired(Session leastRecentlyActive) {
    long idleMillis = table.getClockMillis() - leastRecentlyActive.getLastActiveMillis();
    return idleMillis > MAX_IDLE_MILLIS || table.getSessionCount() > MAX_SESSION_COUNT;
  }

  private void recordChange(SessionChange.Type type, TransactionId id) {
    SessionChange change = new SessionChange(type, id, pending.getRevision());
    table.applyChange(change);
    batcher.addSessionChange(change);
  }
}
