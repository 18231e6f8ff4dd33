package io.revmirror.client.internal.api;

import io.revmirror.client.Cursor;
import io.revmirror.engine.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;

/** A cursor is a checksum and a position, in URL-safe Base64. */
final class CursorCodec {
  private CursorCodec() {}

  static Cursor createCursor(
      UUID clusterId, ResolvedQuery query, boolean isReverse, byte[] position) {
    ByteWriter scope =
        new ByteWriter().writeUuid(clusterId).writeVarInt(query.space()).writeBoolean(isReverse);
    query.range().writeTo(scope);
    long checksum =
        UUID.nameUUIDFromBytes(scope.writeBytes(position).toByteArray()).getLeastSignificantBits();
    byte[] bytes =
        ByteBuffer.allocate(Long.BYTES + position.length).putLong(checksum).put(position).array();
    return Cursor.parse(Base64.getUrlEncoder().encodeToString(bytes));
  }

  static byte[] getPosition(Cursor cursor, UUID clusterId, ResolvedQuery query, boolean isReverse) {
    byte[] bytes = Base64.getUrlDecoder().decode(cursor.toString());
    byte[] position = Arrays.copyOfRange(bytes, Long.BYTES, bytes.length);
    if (!query.range().contains(position)
        || !cursor.equals(createCursor(clusterId, query, isReverse, position))) {
      throw new IllegalArgumentException(
          "the cursor was modified, or belongs to another query or cluster; start at the first page");
    }
    return position;
  }
}
