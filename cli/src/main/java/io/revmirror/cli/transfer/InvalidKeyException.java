package io.revmirror.cli.transfer;

/** A row of an import has no valid key. */
final class InvalidKeyException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  InvalidKeyException(String message) {
    super(message);
  }
}
