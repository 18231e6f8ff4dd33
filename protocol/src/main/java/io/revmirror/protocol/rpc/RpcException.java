package io.revmirror.protocol.rpc;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.runtime.RuntimeThreadGroup;
import java.util.concurrent.CompletionException;

/** The failure of a call: either a {@code Failure} reply, or a local error with no reply. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** How far the request got. */
  public enum Delivery {
    /** The request never entered a buffer, so it can never take effect. */
    NOT_SENT,
    /** The request may have arrived, or may still arrive. */
    POSSIBLY_SENT,
    /** The other side answered with a {@code Failure}. */
    ANSWERED
  }

  private final ErrorCode code;
  private final Delivery delivery;

  public RpcException(ErrorCode code, Delivery delivery, String message) {
    super(message, null, false, false);
    this.code = code;
    this.delivery = delivery;
  }

  /** Unwraps the error of a dependent future. Any other error becomes {@code INTERNAL}. */
  public static RpcException from(Throwable error) {
    RuntimeThreadGroup.recordFailure(error);
    if (error instanceof CompletionException && error.getCause() != null) {
      return from(error.getCause());
    }
    return error instanceof RpcException exception
        ? exception
        : new RpcException(ErrorCode.INTERNAL, Delivery.POSSIBLY_SENT, error.toString());
  }

  public ErrorCode getCode() {
    return code;
  }

  public Delivery getDelivery() {
    return delivery;
  }

  /** Returns false only if the request certainly did not leave this process. */
  public boolean isPossiblySent() {
    return delivery != Delivery.NOT_SENT;
  }
}
