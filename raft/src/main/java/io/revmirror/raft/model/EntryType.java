package io.revmirror.raft.model;

/** The meaning of a log entry's payload. */
public enum EntryType {
  /** An opaque payload for the state machine. */
  COMMAND,
  /** No payload. It starts a term. */
  NO_OP,
  /** An encoded {@link Membership}, in effect as soon as it is appended. */
  MEMBERSHIP
}
