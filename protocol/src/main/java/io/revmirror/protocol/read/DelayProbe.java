package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * Measures the delay of a node. The node returns this message at the point where it would start a
 * read, so the round trip covers its links to the client and to the leader, and its own lag.
 *
 * @param revision 0 in a request; in a reply, the revision that such a read would have
 * @param skippedRanges in a reply, the revisions that recoveries and restores have skipped
 */
public record DelayProbe(long revision, List<SkippedRange> skippedRanges) implements Message {
  public DelayProbe(long revision) {
    this(revision, List.of());
  }

  public DelayProbe() {
    this(0);
  }

  public static DelayProbe readFrom(ByteReader reader) {
    return new DelayProbe(reader.readVarLong(), reader.readList(SkippedRange::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    writer.writeList(skippedRanges, SkippedRange::writeTo);
  }
}
