package io.revmirror.server.consensus;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.ViewExpiredException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.raft.RefusedException;
import io.revmirror.server.validation.CommitException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the exceptions of a node's components to replies. */
public final class FailureReplies {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureReplies.class);

  private FailureReplies() {}

  public static Failure fromException(Throwable exception) {
    String message = String.valueOf(exception.getMessage());
    return switch (exception) {
      case CompletionException e when e.getCause() != null ->
          fromException(requireNonNull(e.getCause()));
      case CommitException e -> e.toFailure();
      case ViewExpiredException _ -> new Failure(ErrorCode.VIEW_EXPIRED, message);
      case RefusedException e -> new Failure(getErrorCode(e.getReason()), message);
      default -> {
        LOGGER.error("A request failed unexpectedly", exception);
        yield new Failure(ErrorCode.INTERNAL, exception.toString());
      }
    };
  }

  /** Passes the result of {@code reply}, or its failure, to {@code receiver}. */
  public static void sendWhenDone(
      CompletableFuture<? extends Message> reply, Consumer<Message> receiver) {
    var _ =
        reply.whenComplete(
            (result, exception) ->
                receiver.accept(exception == null ? result : fromException(exception)));
  }

  private static ErrorCode getErrorCode(RefusedException.Reason reason) {
    return switch (reason) {
      case NOT_LEADER -> ErrorCode.NOT_LEADER;
      case NOT_READY -> ErrorCode.NOT_READY;
      case INVALID_ARGUMENT -> ErrorCode.PRECONDITION_FAILED;
    };
  }
}
