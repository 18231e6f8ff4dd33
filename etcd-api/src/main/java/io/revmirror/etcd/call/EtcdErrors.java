package io.revmirror.etcd.call;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.service.IndexNameFilter;
import io.revmirror.server.validation.LeaseDraft;

/** gRPC statuses. etcd's clients recognize an error by its exact description. */
public final class EtcdErrors {
  public static final Status EMPTY_KEY =
      Status.INVALID_ARGUMENT.withDescription("etcdserver: key is not provided");

  public static final Status VALUE_PROVIDED =
      Status.INVALID_ARGUMENT.withDescription("etcdserver: value is provided");
  public static final Status LEASE_PROVIDED =
      Status.INVALID_ARGUMENT.withDescription("etcdserver: lease is provided");
  public static final Status LEASE_TTL_TOO_LARGE =
      Status.OUT_OF_RANGE.withDescription("etcdserver: too large lease TTL");
  public static final Status INVALID_SORT_OPTION =
      Status.INVALID_ARGUMENT.withDescription("etcdserver: invalid sort option");
  public static final Status TOO_MANY_OPERATIONS =
      Status.INVALID_ARGUMENT.withDescription("etcdserver: too many operations in txn request");
  public static final Status DUPLICATE_KEY =
      Status.INVALID_ARGUMENT.withDescription("etcdserver: duplicate key given in txn request");
  private static final Status COMPACTED =
      Status.OUT_OF_RANGE.withDescription("etcdserver: mvcc: required revision has been compacted");
  private static final Status FUTURE_REVISION =
      Status.OUT_OF_RANGE.withDescription(
          "etcdserver: mvcc: required revision is a future revision");
  public static final Status PERMISSION_DENIED =
      Status.PERMISSION_DENIED.withDescription("etcdserver: permission denied");
  public static final Status NO_LEADER =
      Status.UNAVAILABLE.withDescription("etcdserver: no leader");
  static final Status TOO_MANY_REQUESTS =
      Status.RESOURCE_EXHAUSTED.withDescription("etcdserver: too many requests");
  private static final Status NO_SPACE =
      Status.RESOURCE_EXHAUSTED.withDescription("etcdserver: mvcc: database space exceeded");
  static final Status REQUEST_TOO_LARGE =
      Status.INVALID_ARGUMENT.withDescription("etcdserver: request is too large");
  private static final Status OUTCOME_UNKNOWN =
      Status.UNAVAILABLE.withDescription(
          "etcdserver: request timed out, possibly due to previous leader failure");

  private static final Status TIMEOUT =
      Status.UNAVAILABLE.withDescription("etcdserver: request timed out");

  private EtcdErrors() {}

  public static StatusRuntimeException createUnimplemented(String feature) {
    return Status.UNIMPLEMENTED
        .withDescription("revmirror does not implement " + feature)
        .asRuntimeException();
  }

  /** Throws {@code error} unless {@code condition} holds. */
  public static void requireCondition(boolean condition, Status error) {
    if (!condition) {
      throw error.asRuntimeException();
    }
  }

  /**
   * Returns the error of a call that has applied a write and then failed with {@code status}. A
   * client takes a refusal to mean that nothing was applied.
   */
  static Status replaceRefusal(Status status) {
    return switch (status.getCode()) {
      case ABORTED, CANCELLED, DEADLINE_EXCEEDED, INTERNAL, UNAUTHENTICATED -> status;
      default -> OUTCOME_UNKNOWN;
    };
  }

  /** Names no index to an identity with key prefixes, which may be unable to read it. */
  public static Status fromException(Throwable exception, Identity identity) {
    Status status = fromException(exception);
    String description = status.getDescription();
    return identity.canReadAll() || description == null
        ? status
        : status.withDescription(IndexNameFilter.filterNames(description, _ -> false));
  }

  public static Status fromException(Throwable exception) {
    Status status = Status.fromThrowable(exception);
    return status.getCode() != Status.Code.UNKNOWN
        ? status
        : fromFailure(FailureReplies.fromException(exception));
  }

  /** Uses etcd's error where it has one, and otherwise the code and message of {@code failure}. */
  public static Status fromFailure(Failure failure) {
    String description = failure.code() + ": " + failure.message();
    return switch (failure.code()) {
      case NO_QUORUM, NOT_LEADER -> NO_LEADER;
      case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
      case TIMEOUT -> TIMEOUT;
      case OVERLOADED -> TOO_MANY_REQUESTS;
      case QUOTA_EXCEEDED -> NO_SPACE;
      case COMPACTED -> COMPACTED;
      case FUTURE_REVISION -> FUTURE_REVISION;
      case VALUE_TOO_LARGE, COMMIT_TOO_LARGE -> REQUEST_TOO_LARGE;
      case INVALID_REQUEST -> Status.INVALID_ARGUMENT.withDescription(failure.message());
      case INVALID_KEY, INVALID_VALUE, KEY_TOO_LARGE ->
          Status.INVALID_ARGUMENT.withDescription(description);
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED.withDescription(failure.message());
      case PERMISSION_DENIED -> PERMISSION_DENIED;
      case PRECONDITION_FAILED ->
          (failure.message().equals(LeaseDraft.NOT_FOUND_MESSAGE)
                  ? Status.NOT_FOUND
                  : Status.FAILED_PRECONDITION)
              .withDescription(failure.message());
      case UNIQUE_VIOLATION -> Status.FAILED_PRECONDITION.withDescription(description);
      case LIMIT_EXCEEDED -> Status.RESOURCE_EXHAUSTED.withDescription(description);
      case NOT_READY, INDEX_NOT_READY, VIEW_EXPIRED, STORAGE_FAILURE ->
          Status.UNAVAILABLE.withDescription(description);
      default -> Status.INTERNAL.withDescription(description);
    };
  }
}
