package io.revmirror.etcd.kv;

import static io.revmirror.etcd.call.EtcdErrors.requireCondition;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.util.List;

/**
 * Checks what needs no data: the form of a transaction, and the caller's access to both branches.
 */
final class TxnValidator {
  /** Comparisons and operations of all branches. */
  private static final int MAX_OPERATION_COUNT = 4096;

  private static final int MAX_NESTING_DEPTH = 32;

  private static final Status INVALID_COMPARISON =
      Status.INVALID_ARGUMENT.withDescription("unknown comparison target or result");

  /** Where a transaction must run. */
  enum Access {
    LOCAL_READ,
    LINEARIZABLE_READ,
    WRITE
  }

  private final Identity identity;
  private int totalOperationCount;
  private boolean hasWrite;
  private boolean hasLinearizableRead;
  private boolean hasLocalRead;

  private TxnValidator(Identity identity) {
    this.identity = identity;
  }

  static Access validateRequest(TxnRequest request, Identity identity) {
    TxnValidator validator = new TxnValidator(identity);
    validator.checkTransaction(request, 0);
    if (validator.hasWrite) {
      collectWrites(request);
      return Access.WRITE;
    }
    return validator.hasLocalRead && !validator.hasLinearizableRead
        ? Access.LOCAL_READ
        : Access.LINEARIZABLE_READ;
  }

  private void checkTransaction(TxnRequest request, int depth) {
    totalOperationCount +=
        request.getCompareCount() + request.getSuccessCount() + request.getFailureCount();
    requireCondition(
        depth <= MAX_NESTING_DEPTH && totalOperationCount <= MAX_OPERATION_COUNT,
        EtcdErrors.TOO_MANY_OPERATIONS);
    for (Compare compare : request.getCompareList()) {
      checkRange(compare.getKey(), compare.getRangeEnd(), Role.READER);
      requireCondition(
          compare.getTarget() != Compare.CompareTarget.UNRECOGNIZED
              && compare.getResult() != Compare.CompareResult.UNRECOGNIZED,
          INVALID_COMPARISON);
    }
    request.getSuccessList().forEach(operation -> checkOperation(operation, depth));
    request.getFailureList().forEach(operation -> checkOperation(operation, depth));
  }

  private void checkOperation(RequestOp operation, int depth) {
    switch (operation.getRequestCase()) {
      case REQUEST_RANGE -> checkRead(operation.getRequestRange());
      case REQUEST_PUT -> checkPut(operation.getRequestPut());
      case REQUEST_DELETE_RANGE ->
          checkRange(
              operation.getRequestDeleteRange().getKey(),
              operation.getRequestDeleteRange().getRangeEnd(),
              Role.WRITER);
      case REQUEST_TXN -> checkTransaction(operation.getRequestTxn(), depth + 1);
      case REQUEST_NOT_SET -> throw TxnExecutor.createKeyNotFound();
    }
  }

  private void checkRead(RangeRequest range) {
    checkRange(range.getKey(), range.getRangeEnd(), Role.READER);
    requireCondition(
        range.getSortOrder() != RangeRequest.SortOrder.UNRECOGNIZED
            && range.getSortTarget() != RangeRequest.SortTarget.UNRECOGNIZED,
        EtcdErrors.INVALID_SORT_OPTION);
    hasLocalRead |= range.getSerializable();
    hasLinearizableRead |= !range.getSerializable();
  }

  private void checkPut(PutRequest put) {
    checkRange(put.getKey(), ByteString.EMPTY, Role.WRITER);
    requireCondition(!put.getIgnoreValue() || put.getValue().isEmpty(), EtcdErrors.VALUE_PROVIDED);
    if (put.getLease() != 0) {
      requireCondition(!put.getIgnoreLease(), EtcdErrors.LEASE_PROVIDED);
    }
  }

  private void checkRange(ByteString key, ByteString rangeEnd, Role requiredRole) {
    requireCondition(!key.isEmpty(), EtcdErrors.EMPTY_KEY);
    requireCondition(
        identity.hasRole(requiredRole)
            && identity.canReadRange(EtcdMessages.toKeyRange(key, rangeEnd)),
        EtcdErrors.PERMISSION_DENIED);
    hasWrite |= requiredRole == Role.WRITER;
  }

  /** Returns the writes of both branches, and throws if one branch could write a key twice. */
  private static WriteSet collectWrites(TxnRequest request) {
    return collectBranchWrites(request.getSuccessList())
        .addWrites(collectBranchWrites(request.getFailureList()));
  }

  private static WriteSet collectBranchWrites(List<RequestOp> operations) {
    WriteSet branchWrites = new WriteSet();
    for (RequestOp operation : operations) {
      WriteSet writes =
          operation.hasRequestTxn() ? collectWrites(operation.getRequestTxn()) : new WriteSet();
      if (operation.hasRequestPut()) {
        writes.addPut(operation.getRequestPut().getKey().toByteArray());
      } else if (operation.hasRequestDeleteRange()) {
        DeleteRangeRequest delete = operation.getRequestDeleteRange();
        writes.addDelete(EtcdMessages.toKeyRange(delete.getKey(), delete.getRangeEnd()));
      }
      requireCondition(!branchWrites.conflictsWith(writes), EtcdErrors.DUPLICATE_KEY);
      branchWrites.addWrites(writes);
    }
    return branchWrites;
  }
}
