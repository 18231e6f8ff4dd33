package io.revmirror.server.consensus;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.ReadIndexResponse;
import io.revmirror.raft.message.Resignation;
import io.revmirror.raft.message.SyncNotice;
import io.revmirror.raft.message.TimeoutNow;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;
import org.jspecify.annotations.Nullable;

/**
 * The wire encoding of Raft messages: a type, the term, then the other fields in declaration order.
 * A fingerprint comes first.
 */
public final class RaftMessageCodec {
  private static final ThreadLocal<ByteWriter> WRITER = ThreadLocal.withInitial(ByteWriter::new);
  private static final Type[] TYPES = Type.values();
  private static final EntryType[] ENTRY_TYPES = EntryType.values();

  /** Constants may only be appended. */
  private enum Type {
    APPEND_REQUEST,
    APPEND_RESPONSE,
    VOTE_REQUEST,
    VOTE_RESPONSE,
    READ_INDEX_REQUEST,
    READ_INDEX_RESPONSE,
    TIMEOUT_NOW,
    RESIGNATION,
    SYNC_NOTICE,
    VOTE_REQUEST_WITH_INCARNATION,
    APPEND_REQUEST_WITH_FINGERPRINT
  }

  private RaftMessageCodec() {}

  public static byte[] encode(RaftMessage message) {
    ByteWriter writer =
        switch (message) {
          case AppendRequest request -> writeAppendRequest(request);
          case AppendResponse response -> writeAppendResponse(response);
          case VoteRequest request -> writeVoteRequest(request);
          case VoteResponse response ->
              beginMessage(Type.VOTE_RESPONSE, message)
                  .writeLong(response.nonce())
                  .writeBoolean(response.granted())
                  .writeLong(response.incarnation())
                  .writeEnum(response.diskState())
                  .writeList(response.configuredIds(), (id, output) -> output.writeVarInt(id));
          case ReadIndexRequest request ->
              beginMessage(Type.READ_INDEX_REQUEST, message)
                  .writeLong(request.nonce())
                  .writeVarLong(request.readId());
          case ReadIndexResponse response ->
              beginMessage(Type.READ_INDEX_RESPONSE, message)
                  .writeLong(response.nonce())
                  .writeVarLong(response.readId())
                  .writeVarLong(response.index());
          case SyncNotice notice ->
              beginMessage(Type.SYNC_NOTICE, message)
                  .writeLong(notice.incarnation())
                  .writeVarLong(notice.durableIndex());
          case TimeoutNow _ -> beginMessage(Type.TIMEOUT_NOW, message);
          case Resignation _ -> beginMessage(Type.RESIGNATION, message);
        };
    return writer.toByteArray();
  }

  /** Reverses {@link #encode}, or throws a {@code MalformedDataException}. */
  public static RaftMessage decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    Type type = reader.readEnum(TYPES);
    long term = reader.readVarLong();
    RaftMessage message =
        switch (type) {
          case APPEND_REQUEST -> readAppendRequest(term, null, reader);
          case APPEND_REQUEST_WITH_FINGERPRINT ->
              readAppendRequest(
                  term,
                  new AppendRequest.Fingerprint(reader.readLong(), reader.readLong()),
                  reader);
          case APPEND_RESPONSE -> readAppendResponse(term, reader);
          case VOTE_REQUEST -> readVoteRequest(term, reader);
          case VOTE_REQUEST_WITH_INCARNATION ->
              readVoteRequest(term, reader).withRecipientIncarnation(reader.readLong());
          case VOTE_RESPONSE ->
              new VoteResponse(
                  term,
                  reader.readLong(),
                  reader.readBoolean(),
                  reader.readLong(),
                  reader.readEnum(DiskState.values()),
                  reader.readList(ByteReader::readVarInt));
          case READ_INDEX_REQUEST ->
              new ReadIndexRequest(term, reader.readLong(), reader.readVarLong());
          case READ_INDEX_RESPONSE ->
              new ReadIndexResponse(
                  term, reader.readLong(), reader.readVarLong(), reader.readVarLong());
          case SYNC_NOTICE -> new SyncNotice(term, reader.readLong(), reader.readVarLong());
          case TIMEOUT_NOW -> new TimeoutNow(term);
          case RESIGNATION -> new Resignation(term);
        };
    reader.requireEnd();
    return message;
  }

  private static ByteWriter beginMessage(Type type, RaftMessage message) {
    ByteWriter writer = WRITER.get();
    writer.truncateTo(0);
    return writer.writeEnum(type).writeVarLong(message.term());
  }

  private static ByteWriter writeAppendRequest(AppendRequest request) {
    AppendRequest.Fingerprint fingerprint = request.fingerprint();
    ByteWriter writer =
        fingerprint == null
            ? beginMessage(Type.APPEND_REQUEST, request)
            : beginMessage(Type.APPEND_REQUEST_WITH_FINGERPRINT, request)
                .writeLong(fingerprint.leaderIncarnation())
                .writeLong(fingerprint.incarnationSum());
    writePosition(writer, request.previous());
    writer.writeList(request.entries(), RaftMessageCodec::writeEntry);
    writer
        .writeVarLong(request.commitIndex())
        .writeVarLong(request.baseIndex())
        .writeVarLong(request.round());
    AppendRequest.Admission admission = request.admission();
    writer.writeBoolean(admission != null);
    return admission == null
        ? writer
        : writer.writeLong(admission.incarnation()).writeVarLong(admission.index());
  }

  private static AppendRequest readAppendRequest(
      long term, AppendRequest.@Nullable Fingerprint fingerprint, ByteReader reader) {
    return new AppendRequest(
        term,
        readPosition(reader),
        reader.readList(RaftMessageCodec::readEntry),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean()
            ? new AppendRequest.Admission(reader.readLong(), reader.readVarLong())
            : null,
        fingerprint);
  }

  private static ByteWriter writeAppendResponse(AppendResponse response) {
    ByteWriter writer = beginMessage(Type.APPEND_RESPONSE, response);
    writer
        .writeLong(response.incarnation())
        .writeBoolean(response.verified())
        .writeVarLong(response.round());
    writer.writeVarLong(response.receivedIndex()).writeVarLong(response.durableIndex());
    writer.writeVarLong(response.storedIndex());
    AppendResponse.Rejection rejection = response.rejection();
    writer.writeBoolean(rejection != null);
    return rejection == null
        ? writer
        : writePosition(writer.writeVarLong(rejection.previousIndex()), rejection.hint());
  }

  private static AppendResponse readAppendResponse(long term, ByteReader reader) {
    return new AppendResponse(
        term,
        reader.readLong(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean()
            ? new AppendResponse.Rejection(reader.readVarLong(), readPosition(reader))
            : null);
  }

  private static ByteWriter writeVoteRequest(VoteRequest request) {
    boolean hasIncarnation = request.recipientIncarnation() != Membership.NO_INCARNATION;
    ByteWriter writer =
        beginMessage(
            hasIncarnation ? Type.VOTE_REQUEST_WITH_INCARNATION : Type.VOTE_REQUEST, request);
    writePosition(
        writer.writeEnum(request.kind()).writeLong(request.nonce()), request.lastPosition());
    return hasIncarnation ? writer.writeLong(request.recipientIncarnation()) : writer;
  }

  private static VoteRequest readVoteRequest(long term, ByteReader reader) {
    return new VoteRequest(
        term, reader.readEnum(VoteKind.values()), reader.readLong(), readPosition(reader));
  }

  private static void writeEntry(LogEntry entry, ByteWriter writer) {
    writePosition(writer, entry.getPosition()).writeEnum(entry.type()).writeBytes(entry.payload());
  }

  private static LogEntry readEntry(ByteReader reader) {
    return new LogEntry(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readEnum(ENTRY_TYPES),
        reader.readBytes());
  }

  private static ByteWriter writePosition(ByteWriter writer, LogPosition position) {
    return writer.writeVarLong(position.index()).writeVarLong(position.term());
  }

  private static LogPosition readPosition(ByteReader reader) {
    return new LogPosition(reader.readVarLong(), reader.readVarLong());
  }
}
