package io.revmirror.client.internal;

import io.revmirror.client.RejectedException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.UnavailableException;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/** Maps error codes to the public exceptions. */
public final class Failures {
  private Failures() {}

  /** Returns the exception for an operation that certainly had no effect. */
  public static RevmirrorException fromCode(ErrorCode code, @Nullable String message) {
    String text = String.valueOf(message);
    return isTemporary(code)
        ? new UnavailableException(code, text)
        : new RejectedException(code, text);
  }

  public static RevmirrorException fromRpc(RpcException failure) {
    return fromCode(failure.getCode(), failure.getMessage());
  }

  public static RevmirrorException fromInvalidValue(InvalidValueException failure) {
    return fromCode(ErrorCode.INVALID_VALUE, failure.getMessage());
  }

  public static RevmirrorException createClosedFailure() {
    return fromCode(ErrorCode.CLOSED, "the client is closed");
  }

  /** Returns whether the node would give this client the same answer to any request. */
  public static boolean isAccessDenied(ErrorCode code) {
    return code == ErrorCode.UNAUTHENTICATED
        || code == ErrorCode.PERMISSION_DENIED
        || code == ErrorCode.UNSUPPORTED_VERSION;
  }

  private static boolean isTemporary(ErrorCode code) {
    return switch (code) {
      case UNAVAILABLE,
          TIMEOUT,
          NOT_READY,
          NOT_LEADER,
          NO_QUORUM,
          OVERLOADED,
          SESSION_EXPIRED,
          TRANSACTION_FENCED,
          REVISION_TOO_OLD,
          INDEX_NOT_READY,
          STALE,
          VIEW_EXPIRED,
          STORAGE_FAILURE ->
          true;
      default -> false;
    };
  }
}
