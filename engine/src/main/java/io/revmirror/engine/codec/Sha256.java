package io.revmirror.engine.codec;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 without the checked exception of {@link MessageDigest#getInstance}. */
public final class Sha256 {
  private Sha256() {}

  public static byte[] computeHash(byte[] bytes) {
    return computeHash(bytes, bytes.length);
  }

  /** Hashes the first {@code length} of {@code bytes}. */
  public static byte[] computeHash(byte[] bytes, int length) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(bytes, 0, length);
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform provides SHA-256", e);
    }
  }
}
