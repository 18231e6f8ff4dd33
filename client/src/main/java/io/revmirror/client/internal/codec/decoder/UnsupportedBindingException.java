package io.revmirror.client.internal.codec.decoder;

/** A type or a mapper setting for which only Jackson knows the result. */
final class UnsupportedBindingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedBindingException(String subject) {
    super(subject + " is not supported");
  }

  static void requireSupported(boolean isSupported, String subject) {
    if (!isSupported) {
      throw new UnsupportedBindingException(subject);
    }
  }
}
