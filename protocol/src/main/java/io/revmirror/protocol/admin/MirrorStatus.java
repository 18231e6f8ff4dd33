package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.read.Probe;

/**
 * A mirror as of its last probe.
 *
 * @param streaming false if the mirror only probes on this connection, as it does on several nodes
 *     while it loads
 * @param lagRevisions how far the mirror was behind the node when the probe arrived, or see {@link
 *     #evaluateAt}
 * @param totalBytes the size of the snapshot that the mirror is loading, or 0
 * @param id see {@link Probe#mirrorId}; {@link NodeStatus} encodes it
 */
public record MirrorStatus(
    String name,
    Endpoint address,
    boolean streaming,
    String state,
    long revision,
    long lagRevisions,
    long probeAgeMillis,
    long loadedBytes,
    long totalBytes,
    int id) {
  /** Replaces the reported state of a mirror that has stopped probing. */
  public static final String UNRESPONSIVE = "UNRESPONSIVE";

  /** The name of a continuous backup, whose {@code revision} is the last that it can restore. */
  public static final String BACKUP_NAME = "backup";

  /** The staleness bound: an older probe no longer lets its mirror serve default reads. */
  private static final long PROBE_EXPIRY_MILLIS = 2000;

  /** Several probe intervals. */
  private static final long PROBE_OVERDUE_MILLIS = 500;

  public static MirrorStatus readFrom(ByteReader reader) {
    return new MirrorStatus(
        reader.readString(),
        Endpoint.readFrom(reader),
        reader.readBoolean(),
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        0);
  }

  /** Returns whether the last probe is too old to describe the state of the mirror. */
  public boolean hasExpired() {
    return probeAgeMillis > PROBE_EXPIRY_MILLIS;
  }

  /** Returns false for a watch or a backup, which only follows the stream. */
  public boolean holdsCopy() {
    return !state.equals(Probe.WATCHING);
  }

  public boolean savesBackup() {
    return !holdsCopy() && name.equals(BACKUP_NAME);
  }

  public boolean servesReads() {
    return state.equals("READY") && !hasExpired();
  }

  /**
   * Returns the state and lag given that the store has reached {@code storeRevision}. A mirror that
   * serves reads and probes on time keeps the lag measured at its probe, because it may have
   * applied the commits since then.
   */
  public MirrorStatus evaluateAt(long storeRevision) {
    if (servesReads() && probeAgeMillis <= PROBE_OVERDUE_MILLIS) {
      return this;
    }
    return new MirrorStatus(
        name,
        address,
        streaming,
        hasExpired() && holdsCopy() ? UNRESPONSIVE : state,
        revision,
        Math.max(lagRevisions, storeRevision - revision),
        probeAgeMillis,
        loadedBytes,
        totalBytes,
        id);
  }

  MirrorStatus withId(int newId) {
    return new MirrorStatus(
        name,
        address,
        streaming,
        state,
        revision,
        lagRevisions,
        probeAgeMillis,
        loadedBytes,
        totalBytes,
        newId);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name);
    address.writeTo(writer);
    writer.writeBoolean(streaming);
    writer.writeString(state);
    writer.writeVarLong(revision);
    writer.writeVarLong(lagRevisions);
    writer.writeVarLong(probeAgeMillis);
    writer.writeVarLong(loadedBytes);
    writer.writeVarLong(totalBytes);
  }
}
