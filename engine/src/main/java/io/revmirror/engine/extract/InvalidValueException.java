package io.revmirror.engine.extract;

/** A row that an index or an increment cannot interpret. The message names the key and cause. */
public final class InvalidValueException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  InvalidValueException(String message) {
    super(message);
  }

  InvalidValueException(String message, Throwable cause) {
    super(message, cause);
  }
}
