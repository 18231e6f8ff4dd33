package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * The prefix catalog at the revision of the view.
 *
 * @param entries those whose whole prefix the identity may read
 */
public record PrefixCatalogReply(long revision, List<PrefixEntry> entries) implements Message {
  public static PrefixCatalogReply readFrom(ByteReader reader) {
    return new PrefixCatalogReply(reader.readVarLong(), reader.readList(PrefixEntry::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeList(entries, PrefixEntry::writeTo);
  }
}
