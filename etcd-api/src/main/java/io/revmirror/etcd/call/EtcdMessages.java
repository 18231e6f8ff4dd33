package io.revmirror.etcd.call;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.ResponseHeader;
import io.revmirror.server.service.StoreService;
import java.util.UUID;

/** Conversions between etcd's messages and the data model. */
public final class EtcdMessages {
  private EtcdMessages() {}

  public static ResponseHeader createHeader(StoreService store, long revision) {
    UUID clusterId = store.getClusterId();
    return ResponseHeader.newBuilder()
        .setClusterId(clusterId.getMostSignificantBits() ^ clusterId.getLeastSignificantBits())
        .setMemberId(store.getNodeId())
        .setRaftTerm(store.getTopology().term())
        .setRevision(revision)
        .build();
  }

  /** An empty {@code rangeEnd} selects only {@code key}, and one zero byte all keys from it on. */
  public static KeyRange toKeyRange(ByteString key, ByteString rangeEnd) {
    if (rangeEnd.isEmpty()) {
      return KeyRange.ofKey(key.toByteArray());
    }
    boolean isUnbounded = rangeEnd.size() == 1 && rangeEnd.byteAt(0) == 0;
    return new KeyRange(key.toByteArray(), isUnbounded ? null : rangeEnd.toByteArray());
  }

  /** Shares the arrays of {@code row}, which are never modified. */
  public static KeyValue toKeyValue(StoredRow row, long leaseId) {
    return toKeyValue(row, leaseId, true);
  }

  public static KeyValue toKeyValue(StoredRow row, long leaseId, boolean includesValue) {
    return KeyValue.newBuilder()
        .setKey(UnsafeByteOperations.unsafeWrap(row.key()))
        .setValue(includesValue ? UnsafeByteOperations.unsafeWrap(row.value()) : ByteString.EMPTY)
        .setCreateRevision(row.createRevision())
        .setModRevision(row.modRevision())
        .setVersion(row.version())
        .setLease(leaseId)
        .build();
  }
}
