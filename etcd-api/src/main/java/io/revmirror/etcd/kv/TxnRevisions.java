package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import io.revmirror.etcd.api.EncodedResponseOp;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.ResponseHeader;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.server.commit.ProcedureResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The revisions that a transaction that writes refers to, and those in its response. */
final class TxnRevisions {
  private TxnRevisions() {}

  /** Returns the highest revision that a range of {@code request} reads at, or 0. */
  static long findMaxReadRevision(TxnRequest request) {
    return streamRanges(request).mapToLong(RangeRequest::getRevision).reduce(0, Math::max);
  }

  /** Returns whether a range filters its rows by a revision within the inclusive bounds. */
  static boolean hasFilterBetween(TxnRequest request, long minRevision, long maxRevision) {
    return streamRanges(request)
        .flatMapToLong(
            range ->
                LongStream.of(
                    range.getMinModRevision(),
                    range.getMaxModRevision(),
                    range.getMinCreateRevision(),
                    range.getMaxCreateRevision()))
        .anyMatch(revision -> revision >= minRevision && revision <= maxRevision);
  }

  /** Returns the response as it would be had it been computed at the revision of its commit. */
  static EncodedTxnResponse.Builder rebaseResponse(
      TxnRequest request, ProcedureResult<EncodedTxnResponse> result) {
    EncodedTxnResponse.Builder response = result.value().toBuilder();
    if (result.revisionShift() != 0) {
      rebaseBranch(request, response, result);
    }
    return response;
  }

  private static Stream<RangeRequest> streamRanges(TxnRequest request) {
    return Stream.concat(request.getSuccessList().stream(), request.getFailureList().stream())
        .flatMap(
            operation ->
                operation.hasRequestTxn()
                    ? streamRanges(operation.getRequestTxn())
                    : Stream.of(operation.getRequestRange()));
  }

  private static void rebaseBranch(
      TxnRequest request, EncodedTxnResponse.Builder response, ProcedureResult<?> result) {
    List<RequestOp> branch = TxnExecutor.getBranch(request, response.getSucceeded());
    for (int index = 0; index < branch.size(); index++) {
      RequestOp operation = branch.get(index);
      EncodedResponseOp.Builder reply = response.getResponsesBuilder(index);
      switch (reply.getResponseCase()) {
        case RESPONSE_RANGE ->
            reply.setResponseRange(
                rebaseRange(operation.getRequestRange(), reply.getResponseRange(), result));
        case RESPONSE_PUT -> rebaseHeader(reply.getResponsePutBuilder().getHeaderBuilder(), result);
        case RESPONSE_DELETE_RANGE ->
            rebaseHeader(reply.getResponseDeleteRangeBuilder().getHeaderBuilder(), result);
        case RESPONSE_TXN ->
            rebaseBranch(operation.getRequestTxn(), reply.getResponseTxnBuilder(), result);
        case RESPONSE_NOT_SET -> {}
      }
    }
  }

  /** Only a range at the current revision can return rows that the transaction itself has put. */
  private static ByteString rebaseRange(
      RangeRequest request, ByteString range, ProcedureResult<?> result) {
    CodedInputStream input = range.newCodedInput();
    ByteString.Output rebased = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(rebased);
    try {
      while (!input.isAtEnd()) {
        int field = WireFormat.getTagFieldNumber(input.readTag());
        switch (field) {
          case RangeResponse.HEADER_FIELD_NUMBER ->
              output.writeMessage(
                  field,
                  rebaseHeader(ResponseHeader.parseFrom(input.readBytes()).toBuilder(), result)
                      .build());
          case RangeResponse.KVS_FIELD_NUMBER -> {
            KeyValue row =
                input.readMessage(KeyValue.parser(), ExtensionRegistryLite.getEmptyRegistry());
            output.writeMessage(field, request.getRevision() <= 0 ? rebaseRow(row, result) : row);
          }
          default -> output.writeInt64(field, input.readInt64());
        }
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rebased.toByteString();
  }

  private static KeyValue rebaseRow(KeyValue row, ProcedureResult<?> result) {
    if (row.getModRevision() <= result.evaluatedRevision()) {
      return row;
    }
    boolean isCreated = row.getCreateRevision() == row.getModRevision();
    return row.toBuilder()
        .setModRevision(result.revision())
        .setCreateRevision(isCreated ? result.revision() : row.getCreateRevision())
        .build();
  }

  private static ResponseHeader.Builder rebaseHeader(
      ResponseHeader.Builder header, ProcedureResult<?> result) {
    return header.setRevision(header.getRevision() + result.revisionShift());
  }
}
