package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.TransactionId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The open client sessions, from least to most recently active, and the cluster clock. It changes
 * only as the log dictates, so its encoding is the same on every node.
 *
 * <p>Copies share their sessions until one is modified (copy-on-write). A change therefore
 * invalidates an earlier result of {@link #findSession}.
 */
public final class SessionTable {
  /** How long an idle session or a retained outcome is kept, on the cluster clock. */
  public static final long RETENTION_MILLIS = Duration.ofHours(24).toMillis();

  static final int FORMAT_VERSION = 4;
  static final int FORMAT_VERSION_WITHOUT_FENCED_RANGES = 3;
  static final int FORMAT_VERSION_OF_0_4_0 = 2;
  static final int FORMAT_VERSION_WITHOUT_SCOPES = 1;

  private final LinkedHashMap<Long, Session> sessions = new LinkedHashMap<>();

  /** The last element of {@code sessions}, or null if unknown. A client's commits come in runs. */
  private @Nullable Session mostRecentlyActive;

  private Object ownerToken = new Object();
  private long clockMillis;
  private long encodedBytes;

  SessionTable() {}

  /** Reads all of {@code reader}, which holds the result of {@link #writeTo} or nothing. */
  SessionTable(ByteReader reader) {
    if (!reader.hasRemaining()) {
      return;
    }
    int version = reader.readByte();
    if (version < FORMAT_VERSION_WITHOUT_SCOPES || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "session table has format version " + version + ", expected " + FORMAT_VERSION);
    }
    clockMillis = reader.readVarLong();
    reader.readList(input -> Session.readFrom(input, version)).forEach(this::addSession);
  }

  /** Returns an independent table, which another thread may read. */
  SessionTable createCopy() {
    ownerToken = new Object();
    SessionTable copy = new SessionTable();
    copy.sessions.putAll(sessions);
    copy.clockMillis = clockMillis;
    copy.encodedBytes = encodedBytes;
    return copy;
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeVarLong(clockMillis)
        .writeList(sessions.values(), Session::writeTo);
  }

  /** Returns at least the size of the sessions . */
  public long getEncodedBytes() {
    return encodedBytes;
  }

  public @Nullable Session findSession(long sessionId) {
    return mostRecentlyActive != null && mostRecentlyActive.getId() == sessionId
        ? mostRecentlyActive
        : sessions.get(sessionId);
  }

  public @Nullable Session findLeastRecentlyActive() {
    return sessions.isEmpty() ? null : sessions.firstEntry().getValue();
  }

  public int getSessionCount() {
    return sessions.size();
  }

  public long getClockMillis() {
    return clockMillis;
  }

  public void setClockMillis(long clockMillis) {
    this.clockMillis = clockMillis;
  }

  public void recordCommit(TransactionId id, long revision) {
    if (!id.equals(TransactionId.NONE)) {
      updateSession(id.sessionId(), session -> session.recordCommit(id.sequence(), revision));
    }
  }

  public void applyChange(SessionChange change) {
    long sessionId = change.id().sessionId();
    long sequence = change.id().sequence();
    switch (change.type()) {
      case OPEN -> {
        Session session = new Session(sessionId, /* scopeId= */ sequence, change.revision());
        session.setLastActiveMillis(clockMillis);
        addSession(session);
      }
      case EXPIRE -> removeSession(sessionId);
      case ACKNOWLEDGE -> updateSession(sessionId, session -> session.raiseWatermark(sequence));
      case RETAIN -> updateSession(sessionId, session -> session.retainOutcome(sequence));
      case FENCE -> updateSession(sessionId, session -> session.recordFence(sequence));
      case FENCE_THROUGH ->
          updateSession(sessionId, session -> session.raiseFencedSequence(sequence));
      case COMMIT_NO_OP ->
          updateSession(sessionId, session -> session.recordNoOp(sequence, change.revision()));
    }
  }

  private void addSession(Session session) {
    removeSession(session.getId());
    sessions.put(session.getId(), session);
    encodedBytes += session.getEncodedBytes();
  }

  private void removeSession(long sessionId) {
    mostRecentlyActive = null;
    Session removed = sessions.remove(sessionId);
    encodedBytes -= removed == null ? 0 : removed.getEncodedBytes();
  }

  /** Marks the session as active, and applies {@code update} to it. */
  private void updateSession(long sessionId, Consumer<Session> update) {
    Session session = findSession(sessionId);
    if (session == null) {
      throw new IllegalStateException("session " + Long.toHexString(sessionId) + " is not open");
    }
    session = session.toWritable(ownerToken);
    if (!session.equals(mostRecentlyActive)) {
      sessions.putLast(sessionId, session);
      mostRecentlyActive = session;
    }
    session.setLastActiveMillis(clockMillis);
    encodedBytes -= session.getEncodedBytes();
    update.accept(session);
    encodedBytes += session.getEncodedBytes();
  }
}
