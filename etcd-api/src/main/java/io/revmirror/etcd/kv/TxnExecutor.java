package io.revmirror.etcd.kv;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.DeleteRangeResponse;
import io.revmirror.etcd.api.EncodedResponseOp;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.ResponseHeader;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.MeteredRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Executes one validated transaction. It fails only with {@link CommitException}, which keeps its
 * code and message when the leader returns it to another node.
 */
final class TxnExecutor {

  /** Counting rows at an old revision is a scan, which other expensive writes wait for. */
  private static final long MAX_HISTORICAL_ROWS_IN_WRITE = 1000;

  private final EngineView view;
  private final PageCounts pageCounts;
  private final @Nullable CommitDraft draft;
  private final RowReader rows;
  private final RowLeases leases;
  private final ToLongFunction<StoredRow> leaseIds;
  private final CostMeter meter;
  private final long compactRevision;
  private final List<SkippedRange> skippedRanges;
  private final ResponseMemory memory;
  private final Deque<Boolean> branchChoices = new ArrayDeque<>();

  /**
   * Prepares one execution.
   *
   * @param view the applied state, which also serves reads of older revisions
   * @param draft the pending state, or null if the transaction writes nothing
   * @param memory backs the response of a transaction that writes nothing
   */
  TxnExecutor(
      EngineView view,
      @Nullable CommitDraft draft,
      RowLeases leases,
      long compactRevision,
      List<SkippedRange> skippedRanges,
      PageCounts pageCounts,
      CostMeter meter,
      ResponseMemory memory) {
    this.meter = meter;
    this.pageCounts = pageCounts;
    this.view = view;
    this.draft = draft;
    this.compactRevision = compactRevision;
    this.skippedRanges = skippedRanges;
    rows = draft != null ? draft : new MeteredRows(view, meter);
    this.leases = leases;
    leaseIds = leases.getCurrentLookup(view.getRevision());
    this.memory = memory;
  }

  static CommitException createKeyNotFound() {
    return new CommitException(ErrorCode.INVALID_REQUEST, "etcdserver: key not found");
  }

  EncodedTxnResponse.Builder executeTransaction(TxnRequest request) {
    chooseBranches(request);
    List<RequestOp> operations = getBranch(request, branchChoices.getFirst());
    if (operations.size() == 1 && operations.getFirst().hasRequestDeleteRange()) {
      DeleteRangeRequest deletion = operations.getFirst().getRequestDeleteRange();
      if (!deletion.getRangeEnd().isEmpty()) {
        requireNonNull(draft)
            .raiseLimitForRangeDeletion(
                rows.countRows(EtcdMessages.toKeyRange(deletion.getKey(), deletion.getRangeEnd())));
      }
    }
    return executeBranch(request);
  }

  /** As in etcd, nested comparisons and all checks see the state before the first write. */
  private void chooseBranches(TxnRequest request) {
    boolean succeeded =
        Comparisons.evaluateComparisons(request.getCompareList(), rows, leaseIds, skippedRanges);
    branchChoices.addLast(succeeded);
    for (RequestOp operation : getBranch(request, succeeded)) {
      if (operation.hasRequestTxn()) {
        chooseBranches(operation.getRequestTxn());
      }
      PutRequest put = operation.getRequestPut();
      if ((put.getIgnoreValue() || put.getIgnoreLease())
          && rows.getRow(put.getKey().toByteArray()) == null) {
        throw createKeyNotFound();
      }
      if (put.getLease() != Lease.NO_ID) {
        leases.requireActiveLease(put.getLease());
      }
    }
  }

  private EncodedTxnResponse.Builder executeBranch(TxnRequest request) {
    boolean succeeded = branchChoices.removeFirst();
    EncodedTxnResponse.Builder response =
        EncodedTxnResponse.newBuilder()
            .setHeader(ResponseHeader.getDefaultInstance())
            .setSucceeded(succeeded);
    getBranch(request, succeeded)
        .forEach(operation -> response.addResponses(executeOperation(operation)));
    return response;
  }

  private EncodedResponseOp.Builder executeOperation(RequestOp operation) {
    EncodedResponseOp.Builder response = EncodedResponseOp.newBuilder();
    return switch (operation.getRequestCase()) {
      case REQUEST_RANGE ->
          response.setResponseRange(
              retainRange(
                  readRange(operation.getRequestRange())
                      .concat(encodeHeader(createHeader().build()))));
      case REQUEST_PUT ->
          response.setResponsePut(putRow(operation.getRequestPut()).setHeader(createHeader()));
      case REQUEST_DELETE_RANGE ->
          response.setResponseDeleteRange(
              deleteRange(operation.getRequestDeleteRange()).setHeader(createHeader()));
      case REQUEST_TXN -> response.setResponseTxn(executeBranch(operation.getRequestTxn()));
      case REQUEST_NOT_SET -> throw createKeyNotFound();
    };
  }

  /** Returns bytes that set the header of the encoded range that they follow. */
  static ByteString encodeHeader(ResponseHeader header) {
    return RangeResponse.newBuilder().setHeader(header).build().toByteString();
  }

  /** The response of a write outlives {@link #memory}. */
  private ByteString retainRange(ByteString range) {
    return draft == null ? range : UnsafeByteOperations.unsafeWrap(range.toByteArray());
  }

  private ByteString readRange(RangeRequest request) {
    long revision = request.getRevision();
    if (revision > view.getRevision()) {
      throw new CommitException(
          ErrorCode.FUTURE_REVISION, "revision " + revision + " does not exist yet");
    }
    if (revision > 0 && revision < Math.max(compactRevision, view.getOldestRowRevision())) {
      throw new CommitException(
          ErrorCode.COMPACTED, "revision " + revision + " is no longer retained");
    }
    if (revision > 0
        && draft != null
        && view.countRows(EtcdMessages.toKeyRange(request.getKey(), request.getRangeEnd()))
            > MAX_HISTORICAL_ROWS_IN_WRITE) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "in a transaction that writes, a range with a revision may cover at most "
              + MAX_HISTORICAL_ROWS_IN_WRITE
              + " rows");
    }
    if (revision > 0 && !request.getRangeEnd().isEmpty()) {
      meter.markExpensive(); // The engine skips later rows without the meter seeing them.
    }
    return new RangeReader(
            request,
            memory,
            draft != null,
            revision > 0 ? leases.getHistoricalLookup(revision) : leaseIds,
            skippedRanges)
        .readRange(
            revision > 0 ? new MeteredRows(view.getRowsAt(revision), meter) : rows,
            draft == null ? pageCounts : null);
  }

  private PutResponse.Builder putRow(PutRequest request) {
    byte[] key = request.getKey().toByteArray();
    StoredRow previous =
        request.getPrevKv() || request.getIgnoreValue() || request.getIgnoreLease()
            ? rows.getRow(key)
            : null;
    byte[] value =
        request.getIgnoreValue()
            ? requireNonNull(previous).value()
            : request.getValue().toByteArray();
    long leaseId =
        request.getIgnoreLease()
            ? leaseIds.applyAsLong(requireNonNull(previous))
            : request.getLease();
    if (leaseId == Lease.NO_ID) {
      requireNonNull(draft).putRow(key, value);
    } else {
      requireNonNull(draft).getLeases().putRow(key, value, leaseId);
    }
    PutResponse.Builder response = PutResponse.newBuilder();
    return request.getPrevKv() && previous != null
        ? response.setPrevKv(toChargedKeyValue(previous))
        : response;
  }

  private DeleteRangeResponse.Builder deleteRange(DeleteRangeRequest request) {
    KeyRange range = EtcdMessages.toKeyRange(request.getKey(), request.getRangeEnd());
    if (!request.getRangeEnd().isEmpty()) {
      requireNonNull(draft).requireRoom(rows.countRows(range));
    }
    List<StoredRow> deletedRows = new ArrayList<>();
    rows.scanRows(range, false, deletedRows::add);
    if (deletedRows.isEmpty() || !request.getRangeEnd().isEmpty()) {
      requireNonNull(draft).addEtcdDeletedRange(range);
    }
    DeleteRangeResponse.Builder response =
        DeleteRangeResponse.newBuilder().setDeleted(deletedRows.size());
    for (StoredRow row : deletedRows) {
      requireNonNull(draft).deleteScannedRow(row);
      if (request.getPrevKv()) {
        response.addPrevKvs(toChargedKeyValue(row));
      }
    }
    return response;
  }

  private KeyValue toChargedKeyValue(StoredRow row) {
    memory.chargeBytes(RangeReader.ROW_OVERHEAD_BYTES + row.key().length + row.value().length);
    return EtcdMessages.toKeyValue(row, leaseIds.applyAsLong(row));
  }

  private ResponseHeader.Builder createHeader() {
    return ResponseHeader.newBuilder().setRevision(rows.getRevision());
  }

  static List<RequestOp> getBranch(TxnRequest request, boolean succeeded) {
    return succeeded ? request.getSuccessList() : request.getFailureList();
  }
}
