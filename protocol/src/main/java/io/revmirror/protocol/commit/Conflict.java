package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Message;

/**
 * The commit was rejected because something that it read has changed.
 *
 * @param space 0 for a row, otherwise an index id or {@link #CATALOG_SPACE}
 * @param key the row key or index position that changed, or empty if the leader withholds it
 * @param revision the revision at or after which a retry must read. With {@link
 *     RetryTiming#acceptsPendingRevision}, it may never commit if the leader changes.
 * @param grantToken to be sent with the retry, which the leader briefly protects from other writes
 */
public record Conflict(int space, byte[] key, long revision, long grantToken) implements Message {
  public static final long NO_GRANT = 0;

  /** The space of a conflict with {@link CommitRequest#readsCatalog}. No index has this id. */
  public static final int CATALOG_SPACE = (1 << 28) - 1;

  public static Conflict readFrom(ByteReader reader) {
    return new Conflict(
        reader.readVarInt(), reader.readBytes(), reader.readVarLong(), reader.readVarLong());
  }

  public Conflict withoutKey() {
    return new Conflict(space, new byte[0], revision, grantToken);
  }

  /** Returns {@code key} as text, with its space. */
  public String describeKey() {
    if (space == CATALOG_SPACE) {
      return "the list of indexes";
    }
    if (key.length == 0) {
      return "a key that the leader has not named";
    }
    return (space == Keys.ROW_SPACE ? "key " : "index " + space + " at position ")
        + Keys.toDisplayString(key);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(space).writeBytes(key).writeVarLong(revision).writeVarLong(grantToken);
  }
}
