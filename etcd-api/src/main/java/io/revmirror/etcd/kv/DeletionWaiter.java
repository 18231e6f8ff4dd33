package io.revmirror.etcd.kv;

import io.grpc.Context;
import io.grpc.Status;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.etcd.watch.BatchDispatcher;
import io.revmirror.protocol.Failure;
import io.revmirror.server.stream.BatchSubscriber;
import io.revmirror.server.stream.Subscription;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows the commits of this node until one deletes any of a few keys. It gets only the batches
 * that change them, apart from those that precede its registration with the dispatcher.
 */
final class DeletionWaiter implements BatchSubscriber, BatchDispatcher.Listener {
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private final long afterRevision;
  private final List<byte[]> keys;

  /** Delivers the batches up to {@link #dispatchStartRevision}. */
  private @Nullable Subscription subscription;

  private long dispatchStartRevision;

  private DeletionWaiter(long afterRevision, List<byte[]> keys) {
    this.afterRevision = afterRevision;
    this.keys = keys;
  }

  /**
   * The future completes once one of {@code keys} may have been deleted after {@code
   * afterRevision}. It fails if the call of {@code context} ends first.
   */
  static CompletableFuture<?> waitForDeletion(
      BatchDispatcher dispatcher, long afterRevision, List<byte[]> keys, Context context) {
    DeletionWaiter waiter = new DeletionWaiter(afterRevision, keys);
    Context.CancellationListener onCancel =
        _ -> waiter.result.completeExceptionally(Status.CANCELLED.asRuntimeException());
    context.addListener(onCancel, Runnable::run);
    dispatcher.getLoop().execute(() -> waiter.startWaiting(dispatcher));
    return waiter.result.whenComplete((_, _) -> context.removeListener(onCancel));
  }

  private void startWaiting(BatchDispatcher dispatcher) {
    List<BatchDispatcher.Registration> registrations =
        keys.stream().map(key -> dispatcher.addRange(KeyRange.ofKey(key), this)).toList();
    dispatchStartRevision = dispatcher.getRevision();
    if (afterRevision < dispatchStartRevision) {
      subscription = dispatcher.subscribeAfter(afterRevision, this);
    }
    Runnable cleanup =
        () -> {
          registrations.forEach(BatchDispatcher.Registration::close);
          closeSubscription();
        };
    var _ = result.whenComplete((_, _) -> dispatcher.getLoop().execute(cleanup));
  }

  @Override
  public boolean isWritable() {
    return !result.isDone();
  }

  @Override
  public void onBatch(ChangeBatch batch) {
    findDeletion(batch);
    if (batch.getRevision() >= dispatchStartRevision) {
      closeSubscription();
    }
  }

  @Override
  public boolean acceptBatch(ChangeBatch batch) {
    return !result.isDone();
  }

  @Override
  public void onDispatchedBatch(ChangeBatch batch) {
    findDeletion(batch);
  }

  @Override
  public void onDispatchGap() {
    result.complete(true);
  }

  private void closeSubscription() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  private void findDeletion(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      while (cursor.getRevision() > afterRevision && cursor.nextChange()) {
        for (byte[] key : keys) {
          if (endsRow(cursor) && cursor.getKeyLength() == key.length && cursor.hasKeyPrefix(key)) {
            result.complete(true);
          }
        }
      }
    }
  }

  /** A commit that deletes a key and puts it again has only a put, with version 1. */
  private static boolean endsRow(ChangeCursor cursor) {
    return cursor.getType() == ChangeType.DELETE_ROW
        || (cursor.getType() == ChangeType.PUT_ROW && cursor.getVersion() == 1);
  }

  /** The missed commits may have deleted a key. */
  @Override
  public void onFailure(Failure failure) {
    result.complete(true);
  }
}
