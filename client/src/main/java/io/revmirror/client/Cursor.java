package io.revmirror.client;

import java.util.Arrays;
import java.util.Base64;

/**
 * The position of the last row of a {@link Page}, for {@link Query#after}. It holds no revision and
 * no resources, and is valid in any process. It reveals the row's key and index fields.
 */
public final class Cursor {
  private final byte[] position;

  Cursor(byte[] position) {
    this.position = position;
  }

  /**
   * Parses the result of {@link #toString()}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static Cursor parse(String text) {
    return new Cursor(Base64.getUrlDecoder().decode(text));
  }

  byte[] getPosition() {
    return position;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Cursor cursor && Arrays.equals(position, cursor.position);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(position);
  }

  /** Returns a URL-safe text form. */
  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(position);
  }
}
