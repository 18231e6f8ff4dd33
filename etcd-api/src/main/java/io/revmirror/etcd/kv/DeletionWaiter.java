package io.revmirror.etcd.kv;

import io.grpc.Context;
import io.grpc.Status;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.stream.BatchSubscriber;
import io.revmirror.server.stream.ChangeFeed;
import io.revmirror.server.stream.Subscription;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows the commits of this node until one deletes any of a few keys. */
final class DeletionWaiter implements BatchSubscriber {
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private final long afterRevision;
  private final List<byte[]> keys;

  private DeletionWaiter(long afterRevision, List<byte[]> keys) {
    this.afterRevision = afterRevision;
    this.keys = keys;
  }

  /**
   * The future completes once one of {@code keys} may have been deleted after {@code
   * afterRevision}. It fails if the call of {@code context} ends first.
   */
  static CompletableFuture<?> waitForDeletion(
      ChangeFeed feed, EventLoop loop, long afterRevision, List<byte[]> keys, Context context) {
    DeletionWaiter waiter = new DeletionWaiter(afterRevision, keys);
    Context.CancellationListener onCancel =
        _ -> waiter.result.completeExceptionally(Status.CANCELLED.asRuntimeException());
    context.addListener(onCancel, Runnable::run);
    loop.execute(
        () -> {
          Subscription subscription = feed.watch(loop, afterRevision, waiter);
          var _ = waiter.result.whenComplete((_, _) -> loop.execute(subscription::close));
        });
    return waiter.result.whenComplete((_, _) -> context.removeListener(onCancel));
  }

  @Override
  public boolean isWritable() {
    return !result.isDone();
  }

  @Override
  public void onBatch(ChangeBatch batch) {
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
