package io.revmirror.protocol.rpc;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.rpc.RpcException.Delivery;
import io.revmirror.protocol.runtime.Cancellable;
import java.util.concurrent.CompletableFuture;

/**
 * A request that was sent and has neither been answered nor timed out.
 *
 * @param maxUploadNanos the time that remained for its upload when {@code timer} started
 */
record PendingCall<T extends Message>(
    Class<T> replyType, CompletableFuture<T> future, Cancellable timer, long maxUploadNanos) {
  PendingCall<T> withTimer(Cancellable newTimer, long newMaxUploadNanos) {
    return new PendingCall<>(replyType, future, newTimer, newMaxUploadNanos);
  }

  void completeWith(Message reply) {
    if (replyType.isInstance(reply)) {
      timer.cancel();
      future.complete(replyType.cast(reply));
    } else if (reply instanceof Failure failure) {
      failWith(new RpcException(failure.code(), Delivery.ANSWERED, failure.message()));
    } else {
      String message =
          "the reply is a %s, expected a %s"
              .formatted(reply.getClass().getSimpleName(), replyType.getSimpleName());
      failWith(new RpcException(ErrorCode.INTERNAL, Delivery.POSSIBLY_SENT, message));
    }
  }

  void failWith(RpcException error) {
    timer.cancel();
    future.completeExceptionally(error);
  }
}
