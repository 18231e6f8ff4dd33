package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Tells the leader that a mirror has just applied a large batch, so that it can pace bulk commits
 * to what the mirrors absorb. It has no reply.
 *
 * @param revision the revision of that batch
 */
public record MirrorProgress(long revision) implements Message {
  /** Smaller batches are not reported, so ordinary transactions cause no reports. */
  public static final int MIN_BATCH_BYTES = 8 << 10;

  public static MirrorProgress readFrom(ByteReader reader) {
    MirrorProgress progress = new MirrorProgress(reader.readVarLong());
    reader.readBoolean();
    return progress;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeBoolean(false); // Reserved.
  }
}
