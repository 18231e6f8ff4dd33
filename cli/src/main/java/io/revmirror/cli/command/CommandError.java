package io.revmirror.cli.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.consensus.DigestMismatchException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * What a failed command prints.
 *
 * @param transactionId the id to resolve, if the outcome of a commit is unknown
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record CommandError(ErrorCode error, String message, @Nullable String transactionId) {

  private CommandError(ErrorCode error, String message) {
    this(error, message, null);
  }

  static CommandError fromException(Throwable exception) {
    Throwable cause = exception.getCause();
    if (cause != null && isWrapper(exception)) {
      return fromException(cause);
    }
    String message = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
    return switch (exception) {
      case OutcomeUnknownException e ->
          new CommandError(e.getCode(), message, e.getTransactionId().toString());
      case RevmirrorException e -> new CommandError(e.getCode(), message);
      case CommandException e -> new CommandError(e.getCode(), message);
      case DigestMismatchException _ -> new CommandError(ErrorCode.DIGEST_MISMATCH, message);
      case MalformedDataException _ -> new CommandError(ErrorCode.CORRUPT_DATA, message);
      case IllegalArgumentException _ -> new CommandError(ErrorCode.INVALID_REQUEST, message);
      case NoSuchFileException _ ->
          new CommandError(ErrorCode.INVALID_REQUEST, "no such file: " + message);
      case FileAlreadyExistsException _ ->
          new CommandError(ErrorCode.PRECONDITION_FAILED, "file exists: " + message);
      case AccessDeniedException _ ->
          new CommandError(ErrorCode.PERMISSION_DENIED, "no access to file: " + message);
      case SocketException _ -> new CommandError(ErrorCode.UNAVAILABLE, message);
      case IOException _, UncheckedIOException _ ->
          new CommandError(ErrorCode.STORAGE_FAILURE, message);
      default -> new CommandError(ErrorCode.INTERNAL, exception.toString());
    };
  }

  String toText() {
    return error + ": " + TerminalText.escapeControlCharacters(message);
  }

  private static boolean isWrapper(Throwable exception) {
    return exception instanceof CompletionException
        || exception instanceof ExecutionException
        || exception instanceof PartialResultException;
  }
}
