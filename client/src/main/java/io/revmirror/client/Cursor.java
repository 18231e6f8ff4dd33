package io.revmirror.client;

import io.revmirror.engine.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;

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

  static Cursor create(UUID clusterId, ResolvedQuery query, boolean isReverse, byte[] position) {
    ByteWriter scope =
        new ByteWriter().writeUuid(clusterId).writeVarInt(query.space()).writeBoolean(isReverse);
    query.range().writeTo(scope);
    long checksum =
        UUID.nameUUIDFromBytes(scope.writeBytes(position).toByteArray()).getLeastSignificantBits();
    return new Cursor(
        ByteBuffer.allocate(Long.BYTES + position.length).putLong(checksum).put(position).array());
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
    return new Cursor(bytes);
  }

  byte[] getPosition(UUID clusterId, ResolvedQuery query, boolean isReverse) {
    byte[] position = Arrays.copyOfRange(bytes, Long.BYTES, bytes.length);
    if (!query.range().contains(position)
        || !equals(create(clusterId, query, isReverse, position))) {
      throw new IllegalArgumentException(
          "the cursor was modified, or belongs to another query or cluster; start at the first page");
    }
    return position;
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
