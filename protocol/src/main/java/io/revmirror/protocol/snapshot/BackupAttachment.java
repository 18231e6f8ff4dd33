package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.SnapshotFile;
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
 * @param leaseTable the encoded etcd leases of the backup's revision
 */
public record BackupAttachment(
    @Nullable RevokedIdentities revocations, List<SkippedRange> skippedRanges, byte[] leaseTable) {
  private static final int MAGIC = 0x52564D49; // "RVMI"

  public static BackupAttachment decode(SnapshotManifest manifest) {
    ByteReader reader = new ByteReader(manifest.attachment());
    int magic = manifest.attachment().length > Integer.BYTES ? reader.readInt() : 0;
    byte[] leaseTable =
        magic == SnapshotFile.LEASE_ATTACHMENT_MAGIC ? reader.readBytes() : new byte[0];
    if (magic != MAGIC && leaseTable.length == 0) {
      return new BackupAttachment(null, List.of(), leaseTable);
    }
    return new BackupAttachment(
        RevokedIdentities.readFrom(reader),
        reader.hasRemaining() ? reader.readList(SkippedRange::readFrom) : List.of(),
        leaseTable);
  }

  public byte[] encode() {
    if (revocations == null) {
      return new byte[0]; // No version that records no revocations has leases.
    }
    ByteWriter writer =
        leaseTable.length == 0
            ? new ByteWriter().writeInt(MAGIC)
            : new ByteWriter().writeInt(SnapshotFile.LEASE_ATTACHMENT_MAGIC).writeBytes(leaseTable);
    revocations.writeTo(writer);
    if (!skippedRanges.isEmpty()) {
      writer.writeList(skippedRanges, SkippedRange::writeTo);
    }
    return writer.toByteArray();
  }
}
