package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * The last entry on a node's disk, which may be neither applied nor committed. Of two logs, the one
 * with the higher {@code term} is newer, and within a term the one with the higher {@code index}.
 *
 * @param revision the revision that the node reaches if it applies its whole log
 */
public record LogStatus(long term, long index, long revision) {
  public static LogStatus readFrom(ByteReader reader) {
    return new LogStatus(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(term).writeVarLong(index).writeVarLong(revision);
  }
}
