package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.TransactionId;
import java.time.Duration;
import java.util.LinkedHashMap;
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

  private static final int FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION_WITHOUT_SCOPES = 1;

  private final LinkedHashMap<Long, Session> sessions = new LinkedHashMap<>();
  private Object ownerToken = new Object();
  private long clockMillis;

  /** Decodes the result of {@link #encode()}. An empty array gives an empty table. */
  SessionTable(byte[] encoded) {
    if (encoded.length == 0) {
      return;
    }
    ByteReader reader = new ByteReader(encoded);
    int version = reader.readByte();
    if (version != FORMAT_VERSION && version != FORMAT_VERSION_WITHOUT_SCOPES) {
      throw new MalformedDataException(
          "session table has format version " + version + ", expected " + FORMAT_VERSION);
    }
    clockMillis = reader.readVarLong();
    for (Session session :
        reader.readList(input -> Session.readFrom(input, version == FORMAT_VERSION))) {
      sessions.put(session.getId(), session);
    }
    reader.requireEnd();
  }

  /** Returns an independent table, which another thread may read. */
  SessionTable createCopy() {
    ownerToken = new Object();
    SessionTable copy = new SessionTable(new byte[0]);
    copy.sessions.putAll(sessions);
    copy.clockMillis = clockMillis;
    return copy;
  }

  byte[] encode() {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeVarLong(clockMillis)
        .writeList(sessions.values(), Session::writeTo)
        .toByteArray();
  }

  public @Nullable Session findSession(long sessionId) {
    return sessions.get(sessionId);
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
      markActive(id.sessionId()).recordCommit(id.sequence(), revision);
    }
  }

  public void applyChange(SessionChange change) {
    long sessionId = change.id().sessionId();
    long sequence = change.id().sequence();
    switch (change.type()) {
      case OPEN -> {
        sessions.put(sessionId, new Session(sessionId, /* scopeId= */ sequence, change.revision()));
        markActive(sessionId);
      }
      case EXPIRE -> sessions.remove(sessionId);
      case ACKNOWLEDGE -> markActive(sessionId).raiseWatermark(sequence);
      case RETAIN -> markActive(sessionId).retainOutcome(sequence);
      case FENCE -> markActive(sessionId).recordFence(sequence);
      case COMMIT_NO_OP -> markActive(sessionId).recordNoOp(sequence, change.revision());
    }
  }

  private Session markActive(long sessionId) {
    Session session = sessions.get(sessionId);
    if (session == null) {
      throw new IllegalStateException("session " + Long.toHexString(sessionId) + " is not open");
    }
    session = session.toWritable(ownerToken);
    sessions.putLast(sessionId, session);
    session.setLastActiveMillis(clockMillis);
    return session;
  }
}
