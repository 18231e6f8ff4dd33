package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.TreeMap;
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

  /**
   * How one sequence ended.
   *
   * @param revision the revision reported for the commit, or 0 for a fence
   * @param clockMillis the cluster clock when the outcome was recorded or retained
   */
  public record Outcome(long sequence, long revision, long clockMillis) {
    private static Outcome readFrom(ByteReader reader) {
      return new Outcome(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarLong(sequence).writeVarLong(revision).writeVarLong(clockMillis);
    }

    public boolean isCommitted() {
      return revision != 0;
    }
  }

  private final OutcomeTable outcomes = new OutcomeTable();

  /** A tree, because a request may list thousands of sequences in any order. */
  private final TreeMap<Long, Outcome> retainedOutcomes = new TreeMap<>();

  private final long id;
  private final long scopeId;
  private final long openRevision;
  private long lastCommitRevision;
  private long watermark;
  private long lastNoOpSequence;
  private long lastActiveMillis;

  /** The token of the only table that may modify this session. */
  private @Nullable Object owner;

  Session(long id, long scopeId, long openRevision) {
    this.id = id;
    this.scopeId = scopeId;
    this.openRevision = openRevision;
    this.lastCommitRevision = openRevision;
  }

  static Session readFrom(ByteReader reader, boolean hasScope) {
    Session session =
        new Session(
            reader.readLong(), hasScope ? reader.readLong() : NO_SCOPE, reader.readVarLong());
    session.lastCommitRevision = reader.readVarLong();
    session.watermark = reader.readVarLong();
    session.lastNoOpSequence = reader.readVarLong();
    session.lastActiveMillis = reader.readVarLong();
    reader.readList(Outcome::readFrom).forEach(session.outcomes::putOutcome);
    for (Outcome outcome : reader.readList(Outcome::readFrom)) {
      session.retainedOutcomes.put(outcome.sequence(), outcome);
    }
    return session;
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeLong(id)
        .writeLong(scopeId)
        .writeVarLong(openRevision)
        .writeVarLong(lastCommitRevision);
    writer.writeVarLong(watermark).writeVarLong(lastNoOpSequence).writeVarLong(lastActiveMillis);
    writer.writeList(outcomes.listOutcomes(), Outcome::writeTo);
    writer.writeList(retainedOutcomes.values(), Outcome::writeTo);
  }

  /** Returns this session if {@code tableToken} owns it, and otherwise a copy that it owns. */
  Session toWritable(Object tableToken) {
    if (tableToken.equals(owner)) {
      return this;
    }
    Session copy = new Session(id, scopeId, openRevision);
    copy.owner = tableToken;
    copy.outcomes.copyFrom(outcomes);
    copy.retainedOutcomes.putAll(retainedOutcomes);
    copy.lastCommitRevision = lastCommitRevision;
    copy.watermark = watermark;
    copy.lastNoOpSequence = lastNoOpSequence;
    copy.lastActiveMillis = lastActiveMillis;
    return copy;
  }

  public long getId() {
    return id;
  }

  public @Nullable Outcome findOutcome(long sequence) {
    Outcome outcome = outcomes.findOutcome(sequence);
    return outcome != null ? outcome : retainedOutcomes.get(sequence);
  }

  public boolean isRetained(long sequence) {
    return retainedOutcomes.containsKey(sequence);
  }

  /** Returns whether no outcome can be added until the client raises its watermark. */
  public boolean isFull() {
    return outcomes.getSize() >= MAX_OUTCOME_COUNT || retainedOutcomes.size() > MAX_OUTCOME_COUNT;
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

  public long getLastActiveMillis() {
    return lastActiveMillis;
  }

  void setLastActiveMillis(long clockMillis) {
    lastActiveMillis = clockMillis;
  }

  void recordCommit(long sequence, long revision) {
    recordOutcome(sequence, revision);
    lastCommitRevision = revision;
  }

  void recordNoOp(long sequence, long revision) {
    recordOutcome(sequence, revision);
    lastNoOpSequence = Math.max(lastNoOpSequence, sequence);
  }

  void recordFence(long sequence) {
    recordOutcome(sequence, 0);
  }

  /** The original stays until the watermark passes it: each removal would shift the array. */
  void retainOutcome(long sequence) {
    Outcome outcome = outcomes.findOutcome(sequence);
    long revision = outcome != null ? outcome.revision() : 0;
    retainedOutcomes.put(sequence, new Outcome(sequence, revision, lastActiveMillis));
  }

  void raiseWatermark(long sequence) {
    watermark = sequence;
    outcomes.removeThrough(sequence);
    while (!retainedOutcomes.isEmpty() && isExpired(retainedOutcomes.firstEntry().getValue())) {
      retainedOutcomes.pollFirstEntry();
    }
  }

  private boolean isExpired(Outcome retained) {
    return retained.sequence() <= watermark
        && (lastActiveMillis - retained.clockMillis() > SessionTable.RETENTION_MILLIS
            || retainedOutcomes.size() > MAX_OUTCOME_COUNT);
  }

  private void recordOutcome(long sequence, long revision) {
    outcomes.putOutcome(new Outcome(sequence, revision, lastActiveMillis));
  }
}
