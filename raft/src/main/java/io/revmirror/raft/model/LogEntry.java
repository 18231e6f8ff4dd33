package io.revmirror.raft.model;

/** One entry of the replicated log. The payload is shared and must never be modified. */
public record LogEntry(long index, long term, EntryType type, byte[] payload) {
  private static final int OVERHEAD_BYTES = 64;

  public LogPosition getPosition() {
    return new LogPosition(index, term);
  }

  /** Returns the size charged against byte limits: the payload plus a fixed overhead. */
  public int getSizeBytes() {
    return payload.length + OVERHEAD_BYTES;
  }
}
