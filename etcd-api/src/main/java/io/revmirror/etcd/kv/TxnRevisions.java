package io.revmirror.etcd.kv;

import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.ResponseHeader;
import io.revmirror.etcd.api.ResponseOp;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.TxnResponse;
import io.revmirror.server.commit.ProcedureResult;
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
  static TxnResponse.Builder rebaseResponse(
      TxnRequest request, ProcedureResult<TxnResponse> result) {
    TxnResponse.Builder response = result.value().toBuilder();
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
      TxnRequest request, TxnResponse.Builder response, ProcedureResult<?> result) {
    List<RequestOp> branch = TxnExecutor.getBranch(request, response.getSucceeded());
    for (int index = 0; index < branch.size(); index++) {
      RequestOp operation = branch.get(index);
      ResponseOp.Builder reply = response.getResponsesBuilder(index);
      switch (reply.getResponseCase()) {
        case RESPONSE_RANGE ->
            rebaseRange(operation.getRequestRange(), reply.getResponseRangeBuilder(), result);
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
  private static void rebaseRange(
      RangeRequest request, RangeResponse.Builder response, ProcedureResult<?> result) {
    rebaseHeader(response.getHeaderBuilder(), result);
    for (int index = 0; request.getRevision() <= 0 && index < response.getKvsCount(); index++) {
      KeyValue row = response.getKvs(index);
      if (row.getModRevision() > result.evaluatedRevision()) {
        boolean isCreated = row.getCreateRevision() == row.getModRevision();
        response.setKvs(
            index,
            row.toBuilder()
                .setModRevision(result.revision())
                .setCreateRevision(isCreated ? result.revision() : row.getCreateRevision()));
      }
    }
  }

  private static void rebaseHeader(ResponseHeader.Builder header, ProcedureResult<?> result) {
    header.setRevision(header.getRevision() + result.revisionShift());
  }
}
