package io.revmirror.bench.driver.etcd;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.TxnRequest;
import io.grpc.Status;
import io.revmirror.bench.driver.CommitFailedException;
import io.revmirror.bench.driver.TargetTransaction;
import io.revmirror.bench.driver.TargetWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A direct writer. To maintain index keys it has to read the rows that it replaces. */
final class EtcdWriter extends EtcdClient implements TargetWriter {
  EtcdWriter(EtcdConnection connection) {
    super(connection);
  }

  /** The read skips the quorum check: the Txn's comparisons reject a stale result. */
  @Override
  CompletableFuture<Attempt> prepareAttempt(Consumer<TargetTransaction> body, long minRevision) {
    EtcdCopy oldRows = new EtcdCopy();
    EtcdTransaction transaction = new EtcdTransaction(oldRows);
    body.accept(transaction);
    TxnRequest.Builder reads = TxnRequest.newBuilder();
    transaction
        .getWrittenKeys()
        .forEach(
            key ->
                reads
                    .addSuccessBuilder()
                    .setRequestRange(RangeRequest.newBuilder().setKey(key).setSerializable(true)));
    return connection
        .sendTxn(reads.build())
        .handle(
            (response, failure) -> {
              if (failure != null) {
                throw new CommitFailedException(Status.fromThrowable(failure).getCode().name());
              }
              response
                  .getResponsesList()
                  .forEach(
                      result -> result.getResponseRange().getKvsList().forEach(oldRows::putKey));
              return new Attempt(transaction.buildRequest(), response.getHeader().getRevision());
            });
  }

  @Override
  public long readStoreRevision() {
    return connection.readRevision();
  }

  @Override
  public void createIndexes() {
    // etcd has no index definitions; each writer maintains the index keys.
  }

  @Override
  public void scanRows(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> visitor) {
    connection.scanRange(
        ByteString.copyFrom(fromKey),
        ByteString.copyFrom(toKey),
        readStoreRevision(),
        row -> visitor.accept(row.getKey().toByteArray(), row.getValue().toByteArray()));
  }

  @Override
  public long readLeaderTerm() {
    return connection.readHeader().getRaftTerm();
  }
}
