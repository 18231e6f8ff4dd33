package io.revmirror.bench.driver.etcd;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Event;
import io.etcd.jetcd.api.WatchCreateRequest;
import io.etcd.jetcd.api.WatchGrpc;
import io.etcd.jetcd.api.WatchRequest;
import io.etcd.jetcd.api.WatchResponse;
import io.grpc.StatusRuntimeException;
import io.revmirror.bench.driver.TargetMirror;
import io.revmirror.bench.driver.TargetTransaction;
import io.revmirror.bench.driver.TargetView;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A copy of an etcd store that one watch keeps current. A watch response holds whole revisions and
 * is applied under the write lock, so a reader sees one revision. It has no staleness bound and
 * never refuses a default read.
 */
final class EtcdMirror extends EtcdClient implements TargetMirror {
  private static final long WATCH_RETRY_MILLIS = 50;

  private final EtcdCopy copy = new EtcdCopy();
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
  private final NavigableMap<Long, CompletableFuture<Long>> revisionWaiters =
      new ConcurrentSkipListMap<>();

  private EtcdMirror(EtcdConnection connection) {
    super(connection);
  }

  static EtcdMirror loadMirror(EtcdConnection connection) {
    EtcdMirror mirror = new EtcdMirror(connection);
    long revision = connection.readRevision();
    ByteString fromKey = EtcdKeys.LOWEST_KEY;
    for (ByteString toKey : EtcdKeys.createSplitKeys()) {
      connection.scanRange(fromKey, toKey, revision, mirror.copy::putKey);
      fromKey = toKey;
    }
    connection.scanRange(fromKey, EtcdKeys.LOWEST_KEY, revision, mirror.copy::putKey);
    mirror.copy.setRevision(revision);
    // Sizing the heap now keeps a full collection out of the measurement.
    System.gc();
    mirror.startWatch();
    return mirror;
  }

  private void startWatch() {
    WatchCreateRequest.Builder watch =
        WatchCreateRequest.newBuilder()
            .setKey(EtcdKeys.LOWEST_KEY)
            .setRangeEnd(EtcdKeys.LOWEST_KEY)
            .setStartRevision(readLocked(copy::getRevision) + 1);
    WatchGrpc.newStub(connection.getChannel())
        .watch(
            EtcdConnection.createObserver(
                this::applyEvents,
                _ ->
                    CompletableFuture.delayedExecutor(WATCH_RETRY_MILLIS, TimeUnit.MILLISECONDS)
                        .execute(this::startWatch)))
        .onNext(WatchRequest.newBuilder().setCreateRequest(watch).build());
  }

  private void applyEvents(WatchResponse response) {
    Map<Long, CompletableFuture<Long>> satisfiedWaiters;
    lock.writeLock().lock();
    try {
      for (Event event : response.getEventsList()) {
        if (event.getType() == Event.EventType.PUT) {
          copy.putKey(event.getKv());
        } else {
          copy.deleteKey(event.getKv().getKey());
        }
        copy.setRevision(event.getKv().getModRevision());
      }
      satisfiedWaiters = new TreeMap<>(revisionWaiters.headMap(copy.getRevision(), true));
      satisfiedWaiters.keySet().forEach(revisionWaiters::remove);
    } finally {
      lock.writeLock().unlock();
    }
    satisfiedWaiters.forEach((revision, waiter) -> waiter.complete(revision));
  }

  private CompletableFuture<Long> waitForRevision(long revision) {
    return readLocked(
        () ->
            copy.getRevision() >= revision
                ? CompletableFuture.completedFuture(revision)
                : revisionWaiters.computeIfAbsent(revision, _ -> new CompletableFuture<>()));
  }

  private <T> T readLocked(Supplier<T> reader) {
    lock.readLock().lock();
    try {
      return reader.get();
    } finally {
      lock.readLock().unlock();
    }
  }

  @Override
  CompletableFuture<Attempt> prepareAttempt(Consumer<TargetTransaction> body, long minRevision) {
    return waitForRevision(minRevision)
        .thenApply(
            _ ->
                readLocked(
                    () -> {
                      EtcdTransaction transaction = new EtcdTransaction(copy);
                      body.accept(transaction);
                      return new Attempt(transaction.buildRequest(), copy.getRevision());
                    }));
  }

  @Override
  public CompletableFuture<Long> commitTransaction(Consumer<TargetTransaction> body) {
    return super.commitTransaction(body).thenCompose(this::waitForRevision);
  }

  @Override
  public long readView(Consumer<TargetView> reader) {
    return readLocked(
        () -> {
          reader.accept(copy);
          return copy.getRevision();
        });
  }

  @Override
  public long readFreshRevision() {
    try {
      return waitForRevision(connection.readRevision()).join();
    } catch (StatusRuntimeException refusal) {
      return REFUSED;
    }
  }

  @Override
  public long getReloadCount() {
    return 0;
  }

  @Override
  public void readSnapshot(Consumer<TargetView> reader) {
    readView(reader);
  }

  @Override
  public void scanRows(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> visitor) {
    readView(_ -> copy.scanRows(fromKey, toKey, visitor));
  }

  @Override
  public int getSourceNodeId() {
    return connection.getEndpointIndex() + 1;
  }
}
