package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;

import com.google.protobuf.ByteString;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RequestOp;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.WatchCreateRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Generates requests on few keys, invalid ones included. It avoids the differences that
 * docs/etcd-api.md lists, each marked below.
 */
public final class RandomRequests {
  /** At most 12, up to which etcd's sort keeps equal rows in key order. */
  private static final List<String> KEYS =
      List.of("\0", "a", "a\0", "a/1", "a/2", "ab", "b", "b/1", "c", "é");

  private static final int LEASE_COUNT = 4;

  private final Random random;
  private final Set<Long> excludedRevisions = new HashSet<>();
  private boolean usesLeases;

  public RandomRequests(Random random) {
    this.random = random;
  }

  static TxnRequest createPutOfAllKeys() {
    TxnRequest.Builder transaction = TxnRequest.newBuilder();
    KEYS.forEach(
        key -> transaction.addSuccessBuilder().getRequestPutBuilder().setKey(toBytes(key)));
    return transaction.build();
  }

  RangeRequest createRange(long currentRevision) {
    RangeRequest.Builder range =
        RangeRequest.newBuilder()
            .setKey(pickKey())
            .setRangeEnd(pickRangeEnd())
            .setLimit(random.nextInt(-1, 4))
            .setRevision(pickOptionalRevision(currentRevision, 3))
            .setSerializable(isOneIn(4))
            .setKeysOnly(isOneIn(5))
            .setCountOnly(isOneIn(8))
            .setMinModRevision(pickOptionalRevision(currentRevision, 8))
            .setMaxModRevision(pickOptionalRevision(currentRevision, 8))
            .setMinCreateRevision(pickOptionalRevision(currentRevision, 8))
            .setMaxCreateRevision(pickOptionalRevision(currentRevision, 8));
    if (isOneIn(2)) {
      // Difference: without a sort order, etcd applies the limit before it sorts.
      range
          .setSortTargetValue(random.nextInt(5))
          .setSortOrderValue(random.nextInt(range.getLimit() > 0 ? 1 : 0, 3));
    }
    return range.build();
  }

  PutRequest createPut() {
    boolean ignoresValue = isOneIn(15);
    // Difference: if both the key and the lease are absent, etcd's Put names the lease.
    return PutRequest.newBuilder()
        .setKey(pickKey())
        .setValue(pickValue())
        .setPrevKv(isOneIn(2))
        .setIgnoreValue(ignoresValue)
        .setLease(usesLeases && !ignoresValue && isOneIn(3) ? pickLeaseId() : 0)
        .setIgnoreLease(isOneIn(15))
        .build();
  }

  DeleteRangeRequest createDelete() {
    return DeleteRangeRequest.newBuilder()
        .setKey(pickKey())
        .setRangeEnd(isOneIn(3) ? pickRangeEnd() : ByteString.EMPTY)
        .setPrevKv(isOneIn(2))
        .build();
  }

  public TxnRequest createTransaction(long currentRevision, int maxDepth) {
    TxnRequest.Builder transaction = TxnRequest.newBuilder();
    Stream.generate(() -> createComparison(currentRevision))
        .limit(random.nextInt(3))
        .forEach(transaction::addCompare);
    return transaction
        .addAllSuccess(createBranch(currentRevision, maxDepth))
        .addAllFailure(createBranch(currentRevision, maxDepth))
        .build();
  }

  WatchCreateRequest.Builder createWatcher() {
    WatchCreateRequest.Builder watcher =
        WatchCreateRequest.newBuilder()
            .setKey(pickKey())
            .setRangeEnd(pickRangeEnd())
            .setPrevKv(isOneIn(2));
    return isOneIn(3) ? watcher.addFiltersValue(random.nextInt(2)) : watcher;
  }

  long pickRevision(long currentRevision) {
    long revision = Math.max(1, currentRevision + 1 - random.nextInt(15));
    return excludedRevisions.contains(revision) ? revision - 1 : revision;
  }

  /** Keeps {@code revision}, whose predecessor is not excluded, out of later requests. */
  void excludeRevision(long revision) {
    excludedRevisions.add(revision);
  }

  void enableLeases() {
    usesLeases = true;
  }

  long pickLeaseId() {
    return 1L + random.nextInt(LEASE_COUNT);
  }

  private List<RequestOp> createBranch(long currentRevision, int maxDepth) {
    List<RequestOp> operations =
        new ArrayList<>(
            Stream.generate(() -> createOperation(currentRevision))
                .limit(random.nextInt(4))
                .toList());
    // Difference: etcd misses some duplicate keys between two nested transactions.
    if (maxDepth > 0 && isOneIn(3)) {
      operations.add(
          random.nextInt(operations.size() + 1),
          RequestOp.newBuilder()
              .setRequestTxn(createTransaction(currentRevision, maxDepth - 1))
              .build());
    }
    // Difference: etcd misses a put inside an unbounded deleted range.
    operations.removeIf(
        operation -> operation.getRequestDeleteRange().getRangeEnd().equals(toBytes("\0")));
    return operations;
  }

  private RequestOp createOperation(long currentRevision) {
    return switch (random.nextInt(4)) {
      case 0 -> RequestOp.newBuilder().setRequestRange(createRange(currentRevision)).build();
      case 1 -> RequestOp.newBuilder().setRequestDeleteRange(createDelete()).build();
      default -> RequestOp.newBuilder().setRequestPut(createPut()).build();
    };
  }

  private Compare.Builder createComparison(long currentRevision) {
    Compare.Builder compare =
        Compare.newBuilder()
            .setKey(pickKey())
            .setRangeEnd(isOneIn(3) ? pickRangeEnd() : ByteString.EMPTY)
            .setResultValue(random.nextInt(4))
            .setTargetValue(random.nextInt(5));
    return switch (compare.getTarget()) {
      case VERSION -> compare.setVersion(random.nextInt(3));
      case CREATE -> compare.setCreateRevision(pickOptionalRevision(currentRevision, 2));
      case MOD -> compare.setModRevision(pickOptionalRevision(currentRevision, 2));
      case VALUE -> compare.setValue(pickValue());
      default -> compare.setLease(random.nextInt(LEASE_COUNT));
    };
  }

  private ByteString pickKey() {
    return isOneIn(100) ? ByteString.EMPTY : toBytes(KEYS.get(random.nextInt(KEYS.size())));
  }

  private ByteString pickRangeEnd() {
    return switch (random.nextInt(4)) {
      case 0 -> ByteString.EMPTY;
      case 1 -> toBytes("\0");
      default -> pickKey();
    };
  }

  private ByteString pickValue() {
    return toBytes(List.of("", "x", "y", "é").get(random.nextInt(4)));
  }

  private long pickOptionalRevision(long currentRevision, int odds) {
    return isOneIn(odds) ? pickRevision(currentRevision) : 0;
  }

  private boolean isOneIn(int odds) {
    return random.nextInt(odds) == 0;
  }
}
