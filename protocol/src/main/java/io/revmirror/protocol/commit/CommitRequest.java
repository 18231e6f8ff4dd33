package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit attempt. The reply is {@link Committed}, {@link Conflict} or a failure.
 *
 * @param acknowledgedSequence the session will not resend any sequence up to this one
 * @param unresolvedSequences sequences that were reported to the application as unknown; their
 *     outcomes are retained even if they are not above {@code acknowledgedSequence}
 * @param readRevision the revision at which {@code readKeys} and {@code readRanges} were read.
 *     Without reads, the highest revision that the sender has seen, which a store must have reached
 *     to accept the commit.
 * @param grantToken that of the conflict that this attempt follows, or {@link Conflict#NO_GRANT}
 * @param allowsDelayedReply whether the sender expects to see the commit in its stream, so that
 *     {@link Committed} may be delayed
 * @param reason see {@link CommitOrigin#reason}
 * @param admission null in a request that bypasses the commit window; its two flags are then false
 * @param readsCatalog whether the creation, drop or change of state of any index after {@code
 *     readRevision} is a conflict
 * @param validatesOnlyRemovals whether the leader may ignore changes in {@code readRanges} that
 *     delete no row and remove no index entry. It needs {@code readsCatalog}.
 */
public record CommitRequest(
    TransactionId transactionId,
    long acknowledgedSequence,
    List<Long> unresolvedSequences,
    long readRevision,
    List<byte[]> readKeys,
    List<ReadRange> readRanges,
    List<Guard> guards,
    List<Write> writes,
    long grantToken,
    boolean allowsDelayedReply,
    RetryTiming timing,
    String reason,
    @Nullable Admission admission,
    boolean readsCatalog,
    boolean validatesOnlyRemovals)
    implements VersionedMessage {
  /** Creates a request that has not read the catalog. */
  public CommitRequest(
      TransactionId transactionId,
      long acknowledgedSequence,
      List<Long> unresolvedSequences,
      long readRevision,
      List<byte[]> readKeys,
      List<ReadRange> readRanges,
      List<Guard> guards,
      List<Write> writes,
      long grantToken,
      boolean allowsDelayedReply,
      RetryTiming timing,
      String reason,
      @Nullable Admission admission) {
    this(
        transactionId,
        acknowledgedSequence,
        unresolvedSequences,
        readRevision,
        readKeys,
        readRanges,
        guards,
        writes,
        grantToken,
        allowsDelayedReply,
        timing,
        reason,
        admission,
        false,
        false);
  }

  public CommitRequest withoutReadRanges() {
    return new CommitRequest(
        transactionId,
        acknowledgedSequence,
        unresolvedSequences,
        readRevision,
        readKeys,
        List.of(),
        guards,
        writes,
        grantToken,
        allowsDelayedReply,
        timing,
        reason,
        admission,
        readsCatalog,
        validatesOnlyRemovals);
  }

  public static CommitRequest readFrom(ByteReader reader, WireVersion version) {
    TransactionId transactionId = TransactionId.readFrom(reader);
    long acknowledgedSequence = reader.readVarLong();
    List<Long> unresolvedSequences = reader.readList(ByteReader::readVarLong);
    long readRevision = reader.readVarLong();
    List<byte[]> readKeys = reader.readList(ByteReader::readBytes);
    List<ReadRange> readRanges = reader.readList(ReadRange::readFrom);
    List<Guard> guards = reader.readList(Guard::readFrom);
    List<Write> writes = reader.readList(input -> Write.readFrom(input, version));
    long grantToken = reader.readVarLong();
    boolean allowsDelayedReply = reader.readBoolean();
    RetryTiming timing = RetryTiming.readFrom(reader);
    String reason = readReason(reader);
    boolean hasAdmission =
        version.isAtLeast(WireVersion.V0_6_0) ? reader.readBoolean() : reader.hasRemaining();
    return new CommitRequest(
        transactionId,
        acknowledgedSequence,
        unresolvedSequences,
        readRevision,
        readKeys,
        readRanges,
        guards,
        writes,
        grantToken,
        allowsDelayedReply,
        timing,
        reason,
        hasAdmission ? Admission.readFrom(reader, version) : null,
        hasAdmission && reader.readBoolean(),
        hasAdmission && reader.readBoolean());
  }

  private static String readReason(ByteReader reader) {
    String reason = reader.readString();
    if (!CommitOrigin.isValidReason(reason)) {
      throw new MalformedDataException(
          "reason exceeds " + CommitOrigin.MAX_REASON_BYTES + " bytes");
    }
    return reason;
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    transactionId.writeTo(writer);
    writer
        .writeVarLong(acknowledgedSequence)
        .writeList(unresolvedSequences, (sequence, output) -> output.writeVarLong(sequence))
        .writeVarLong(readRevision)
        .writeList(readKeys, (key, output) -> output.writeBytes(key))
        .writeList(readRanges, ReadRange::writeTo)
        .writeList(guards, Guard::writeTo)
        .writeList(writes, Write::writeTo)
        .writeVarLong(grantToken)
        .writeBoolean(allowsDelayedReply);
    timing.writeTo(writer);
    writer.writeString(reason);
    if (version.isAtLeast(WireVersion.V0_6_0)) {
      writer.writeBoolean(admission != null);
    }
    if (admission != null) {
      admission.writeTo(writer, version);
      writer.writeBoolean(readsCatalog).writeBoolean(validatesOnlyRemovals);
    }
  }
}
