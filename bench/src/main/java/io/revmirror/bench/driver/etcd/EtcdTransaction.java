package io.revmirror.bench.driver.etcd;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.DeleteRangeRequest;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.TxnRequest;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.driver.TargetTransaction;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the reads and writes of one attempt on a copy, and turns them into a Txn. */
final class EtcdTransaction implements TargetTransaction {
  private final EtcdCopy copy;
  private final Set<ByteString> comparedKeys = new HashSet<>();
  private final Map<ByteString, Optional<byte[]>> writes = new LinkedHashMap<>();

  EtcdTransaction(EtcdCopy copy) {
    this.copy = copy;
  }

  @Override
  public long getRevision() {
    return copy.getRevision();
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    comparedKeys.add(ByteString.copyFrom(key));
    return copy.getValue(key);
  }

  @Override
  public void findRows(
      RecordType type, String entryName, int limit, BiConsumer<byte[], byte[]> visitor) {
    comparedKeys.add(EtcdKeys.createIndexKey(type, entryName));
    copy.findRows(
        type,
        entryName,
        limit,
        visitor.andThen((key, _) -> comparedKeys.add(ByteString.copyFrom(key))));
  }

  @Override
  public long countRows(RecordType type, String entryName) {
    comparedKeys.add(EtcdKeys.createIndexKey(type, entryName));
    return copy.countRows(type, entryName);
  }

  @Override
  public void putRow(byte[] key, byte[] value) {
    writes.put(ByteString.copyFrom(key), Optional.of(value));
  }

  @Override
  public void deleteRow(byte[] key) {
    writes.put(ByteString.copyFrom(key), Optional.empty());
  }

  Set<ByteString> getWrittenKeys() {
    return writes.keySet();
  }

  /**
   * Builds the Txn. Written rows are compared too, because their index keys depend on old values.
   */
  TxnRequest buildRequest() {
    TxnRequest.Builder request = TxnRequest.newBuilder();
    Set<ByteString> changedIndexKeys = new HashSet<>();
    writes.forEach(
        (key, value) -> {
          if (value.isPresent()) {
            request
                .addSuccessBuilder()
                .setRequestPut(
                    PutRequest.newBuilder().setKey(key).setValue(ByteString.copyFrom(value.get())));
          } else {
            request
                .addSuccessBuilder()
                .setRequestDeleteRange(DeleteRangeRequest.newBuilder().setKey(key));
          }
          ByteString oldIndexKey = EtcdKeys.findIndexKey(key, copy.getValue(key.toByteArray()));
          ByteString newIndexKey = EtcdKeys.findIndexKey(key, value.orElse(null));
          if (!Objects.equals(oldIndexKey, newIndexKey)) {
            Stream.concat(Stream.ofNullable(oldIndexKey), Stream.ofNullable(newIndexKey))
                .forEach(changedIndexKeys::add);
          }
        });
    changedIndexKeys.forEach(
        key -> request.addSuccessBuilder().setRequestPut(PutRequest.newBuilder().setKey(key)));
    comparedKeys.addAll(writes.keySet());
    for (ByteString key : comparedKeys) {
      request
          .addCompareBuilder()
          .setKey(key)
          .setTarget(Compare.CompareTarget.MOD)
          .setResult(Compare.CompareResult.EQUAL)
          .setModRevision(copy.getModRevision(key));
    }
    return request.build();
  }

  @Override
  public long countIndexEntries(RecordType type) {
    throw new UnsupportedOperationException("a Txn cannot compare all of " + type.getIndexName());
  }
}
