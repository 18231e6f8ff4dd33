package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that a backup's manifest holds besides rows and indexes.
 *
 * @param revocations null in a backup from before 0.4.0, whose attachment is empty
 * @param skippedRanges the revisions that recoveries and restores have skipped
 */
public record BackupAttachment(
    @Nullable RevokedIdentities revocations, List<SkippedRange> skippedRanges) {
  private static final int MAGIC = 0x52564D49; // "RVMI"

  public static BackupAttachment decode(SnapshotManifest manifest) {
    ByteReader reader = new ByteReader(manifest.attachment());
    if (manifest.attachment().length <= Integer.BYTES || reader.readInt() != MAGIC) {
      return new BackupAttachment(null, List.of());
    }
    return new BackupAttachment(
        RevokedIdentities.readFrom(reader),
        reader.hasRemaining() ? reader.readList(SkippedRange::readFrom) : List.of());
  }

  public byte[] encode() {
    if (revocations == null) {
      return new byte[0];
    }
    ByteWriter writer = new ByteWriter().writeInt(MAGIC);
    revocations.writeTo(writer);
    if (!skippedRanges.isEmpty()) {
      writer.writeList(skippedRanges, SkippedRange::writeTo);
    }
    return writer.toByteArray();
  }
}
