package io.revmirror.client;

import java.util.Arrays;
import java.util.Base64;

/**
 * The position of the last row of a {@link Page}, for {@link Query#after}. It holds no revision and
 * no resources, and is valid in any process. It reveals the row's key and index fields.
 *
 * <p>A checksum binds it to its cluster, table or index, selected values, bounds and direction. Any
 * other query throws {@link IllegalArgumentException}. The checksum is no signature, but a forged
 * cursor can only select another position within the same query.
 */
public final class Cursor {
  /** The checksum, then the position. */
  private final byte[] bytes;

  private Cursor(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Parses the result of {@link #toString()}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static Cursor parse(String text) {
    byte[] bytes = Base64.getUrlDecoder().decode(text);
    if (bytes.length <= Long.BYTES) {
      throw new IllegalArgumentException(
          "the cursor is too short: " + text.length() + " characters");
    }
    Cursor cursor = new Cursor(bytes);
    if (!text.startsWith(cursor.toString())) {
      throw new IllegalArgumentException("the last character of the cursor was modified");
    }
    return cursor;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Cursor cursor && Arrays.equals(bytes, cursor.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Returns a URL-safe text form. */
  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
