package io.revmirror.raft;

/** An administrative request that the core refused. Nothing has changed. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why a request was refused. */
  public enum Reason {
    /** Only the leader accepts the request. */
    NOT_LEADER,
    /** The request may succeed later. */
    NOT_READY,
    /** The request does not fit the membership. */
    INVALID_ARGUMENT
  }

  private final Reason reason;

  RefusedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
