package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The commit outcomes of one client session.
 *
 * <p>Safety: a sequence can commit only while it is above the watermark and has no outcome. The
 * watermark only rises, and an outcome is discarded only at or below it, so no sequence commits
 * twice or after a fence.
 */
public final class Session {
  /** The scope of a session that was opened before scopes were recorded. Anyone may use it. */
  public static final long NO_SCOPE = 0;

  /** The most outcomes kept above the watermark, and the most retained below it. */
  public static final int MAX_OUTCOME_COUNT = 1 << 18;

  /** At least the size of the fields and counts that {@link #writeTo} writes. */
  private static final int HEADER_BYTES = 90;

  /**
   * How one sequence ended.
   *
   * @param revision the revision reported for the commit, or 0 for a fence
   */
  public record Outcome(long sequence, long revision) {
    public boolean isCommitted() {
      return revision != 0;
    }
  }

  private final OutcomeTable outcomes = new OutcomeTable();

  private final OutcomeTable retainedOutcomes = new OutcomeTable();

  /** For each retained outcome, the cluster clock when it was retained. */
  private final OutcomeTable retentionClocks = new OutcomeTable();

  private final long id;
  private final long scopeId;
  private final long openRevision;
  private long lastCommitRevision;
  private long watermark;
  private long lastNoOpSequence;
  private long lastActiveMillis;

  /** Above the watermark, each sequence up to this one is fenced unless it has an outcome. */
  private long fencedSequence;

  // The next three fields describe the order of commits. Checkpoints do not hold them.

  /** No higher sequence had committed in the checkpoint that this session was read from. */
  private long checkpointSequence;

  /** The highest sequence that has committed since that checkpoint, also without changes. */
  private long maxCommittedSequence;

  /** The most by which {@code maxCommittedSequence} has exceeded the sequence of a new commit. */
  private long maxReorderDistance;

  /** The token of the only table that may modify this session. */
  private @Nullable Object owner;

  Session(long id, long scopeId, long openRevision) {
    this.id = id;
    this.scopeId = scopeId;
    this.openRevision = openRevision;
    this.lastCommitRevision = openRevision;
  }

  static Session readFrom(ByteReader reader, int formatVersion) {
    boolean hasScope = formatVersion != SessionTable.FORMAT_VERSION_WITHOUT_SCOPES;
    Session session =
        new Session(
            reader.readLong(), hasScope ? reader.readLong() : NO_SCOPE, reader.readVarLong());
    session.lastCommitRevision = reader.readVarLong();
    session.watermark = reader.readVarLong();
    session.lastNoOpSequence = reader.readVarLong();
    session.lastActiveMillis = reader.readVarLong();
    if (formatVersion > SessionTable.FORMAT_VERSION_WITHOUT_FENCED_RANGES) {
      session.fencedSequence = reader.readVarLong();
    }
    if (formatVersion > SessionTable.FORMAT_VERSION_OF_0_4_0) {
      session.outcomes.readFrom(reader);
      session.retainedOutcomes.readFrom(reader);
      session.retentionClocks.readFrom(reader);
    } else {
      readOutcomeList(reader, session.outcomes, null);
      readOutcomeList(reader, session.retainedOutcomes, session.retentionClocks);
    }
    session.checkpointSequence = session.watermark;
    session.outcomes.visitEntries(
        (sequence, revision) -> {
          if (revision != 0) {
            session.checkpointSequence = Math.max(session.checkpointSequence, sequence);
          }
          return true;
        });
    return session;
  }

  private static void readOutcomeList(
      ByteReader reader, OutcomeTable revisions, @Nullable OutcomeTable clocks) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      long sequence = reader.readVarLong();
      revisions.putValue(sequence, reader.readVarLong());
      long clockMillis = reader.readVarLong();
      if (clocks != null) {
        clocks.putValue(sequence, clockMillis);
      }
    }
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeLong(id)
        .writeLong(scopeId)
        .writeVarLong(openRevision)
        .writeVarLong(lastCommitRevision);
    writer.writeVarLong(watermark).writeVarLong(lastNoOpSequence).writeVarLong(lastActiveMillis);
    writer.writeVarLong(fencedSequence);
    outcomes.writeTo(writer);
    retainedOutcomes.writeTo(writer);
    retentionClocks.writeTo(writer);
  }

  /** Returns at least the size that {@link #writeTo} writes . */
  int getEncodedBytes() {
    return HEADER_BYTES
        + outcomes.getEncodedBytes()
        + retainedOutcomes.getEncodedBytes()
        + retentionClocks.getEncodedBytes();
  }

  /** Returns this session if {@code tableToken} owns it, and otherwise a copy that it owns. */
  Session toWritable(Object tableToken) {
    if (tableToken.equals(owner)) {
      return this;
    }
    Session copy = new Session(id, scopeId, openRevision);
    copy.owner = tableToken;
    copy.outcomes.copyFrom(outcomes);
    copy.retainedOutcomes.copyFrom(retainedOutcomes);
    copy.retentionClocks.copyFrom(retentionClocks);
    copy.lastCommitRevision = lastCommitRevision;
    copy.watermark = watermark;
    copy.fencedSequence = fencedSequence;
    copy.lastNoOpSequence = lastNoOpSequence;
    copy.checkpointSequence = checkpointSequence;
    copy.maxCommittedSequence = maxCommittedSequence;
    copy.maxReorderDistance = maxReorderDistance;
    copy.lastActiveMillis = lastActiveMillis;
    return copy;
  }

  public long getId() {
    return id;
  }

  public @Nullable Outcome findOutcome(long sequence) {
    long revision = outcomes.findValue(sequence);
    if (revision == OutcomeTable.ABSENT) {
      revision = retainedOutcomes.findValue(sequence);
    }
    if (revision == OutcomeTable.ABSENT && sequence > watermark && sequence <= fencedSequence) {
      return new Outcome(sequence, 0);
    }
    return revision == OutcomeTable.ABSENT ? null : new Outcome(sequence, revision);
  }

  public boolean isRetained(long sequence) {
    return retainedOutcomes.findValue(sequence) != OutcomeTable.ABSENT;
  }

  /** Returns the number of outcomes above the watermark. */
  public int getUnacknowledgedCount() {
    return outcomes.getSize();
  }

  /** Returns whether no outcome can be added until the client raises its watermark. */
  public boolean isFull() {
    return outcomes.getSize() >= MAX_OUTCOME_COUNT
        || retainedOutcomes.getSize() > MAX_OUTCOME_COUNT;
  }

  /** Returns a hash of the access rights of the client that opened the session. */
  public long getScopeId() {
    return scopeId;
  }

  public long getWatermark() {
    return watermark;
  }

  /** Returns a revision below that of every commit of this session. */
  public long getOpenRevision() {
    return openRevision;
  }

  public long getLastCommitRevision() {
    return lastCommitRevision;
  }

  /** Returns the highest sequence that succeeded without leaving a revision in the history. */
  public long getLastNoOpSequence() {
    return lastNoOpSequence;
  }

  /**
   * Returns a bound such that {@code sequence} did not commit before any commit with changes whose
   * sequence is below it. The leader accepts sequences in any order, so it derives from the order
   * that this node has applied, and is 0 if that is unknown.
   */
  public long getPredecessorBound(long sequence) {
    return sequence > checkpointSequence ? sequence - maxReorderDistance : 0;
  }

  public long getLastActiveMillis() {
    return lastActiveMillis;
  }

  void setLastActiveMillis(long clockMillis) {
    lastActiveMillis = clockMillis;
  }

  void recordCommit(long sequence, long revision) {
    recordOutcome(sequence, revision);
    lastCommitRevision = revision;
    maxReorderDistance = Math.max(maxReorderDistance, maxCommittedSequence - sequence);
  }

  void recordNoOp(long sequence, long revision) {
    recordOutcome(sequence, revision);
    lastNoOpSequence = Math.max(lastNoOpSequence, sequence);
  }

  void recordFence(long sequence) {
    recordOutcome(sequence, 0);
  }

  void raiseFencedSequence(long sequence) {
    fencedSequence = Math.max(fencedSequence, sequence);
  }

  /** The original stays until the watermark passes it. */
  void retainOutcome(long sequence) {
    long revision = outcomes.findValue(sequence);
    retainedOutcomes.putValue(sequence, revision == OutcomeTable.ABSENT ? 0 : revision);
    retentionClocks.putValue(sequence, lastActiveMillis);
  }

  void raiseWatermark(long sequence) {
    watermark = sequence;
    outcomes.removeThrough(sequence);
    long lastExpired = findLastExpiredSequence();
    if (lastExpired > 0) {
      retainedOutcomes.removeThrough(lastExpired);
      retentionClocks.removeThrough(lastExpired);
    }
  }

  /** Returns the end of the leading retained outcomes that are too old or too many, or 0. */
  private long findLastExpiredSequence() {
    var search =
        new OutcomeBlock.Visitor() {
          long lastExpired;
          int remainingCount = retentionClocks.getSize();

          @Override
          public boolean visitEntry(long sequence, long clockMillis) {
            boolean isExpired =
                sequence <= watermark
                    && (lastActiveMillis - clockMillis > SessionTable.RETENTION_MILLIS
                        || remainingCount > MAX_OUTCOME_COUNT);
            lastExpired = isExpired ? sequence : lastExpired;
            remainingCount--;
            return isExpired;
          }
        };
    retentionClocks.visitEntries(search);
    return search.lastExpired;
  }

  private void recordOutcome(long sequence, long revision) {
    outcomes.putValue(sequence, revision);
    if (revision != 0) {
      maxCommittedSequence = Math.max(maxCommittedSequence, sequence);
    }
  }
}
