package io.revmirror.client.internal.sync;

import io.revmirror.client.internal.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes the events of one {@link ChangeStream#follow} to its listener. Thread-safe. */
public final class StreamFeed implements AutoCloseable {
  private static final long MAX_QUEUED_BYTES = 8 << 20;
  private static final long EVENT_OVERHEAD_BYTES = 128;

  private final Executor executor;
  private final StreamListener listener;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();

  /** {@code executor} runs one task at a time, in order. */
  StreamFeed(Executor executor, StreamListener listener) {
    this.executor = executor;
    this.listener = listener;
  }

  /**
   * Returns a future that completes when the listener or {@link #close} ends the feed. It fails,
   * after the events so far, if the listener throws or no node can continue without a gap.
   */
  public CompletableFuture<@Nullable Void> getCompletion() {
    return completion.copy();
  }

  /** Ends the feed. The listener is not running when this returns. */
  @Override
  public synchronized void close() {
    completion.complete(null);
  }

  boolean isDone() {
    return completion.isDone();
  }

  boolean isFull() {
    return queuedBytes.get() > MAX_QUEUED_BYTES;
  }

  /** {@code event} returns whether to go on. */
  void addEvent(long sizeBytes, Predicate<StreamListener> event) {
    queuedBytes.addAndGet(sizeBytes + EVENT_OVERHEAD_BYTES);
    executor.execute(
        () -> {
          deliverEvent(event);
          queuedBytes.addAndGet(-sizeBytes - EVENT_OVERHEAD_BYTES);
        });
  }

  void addFailure(Throwable failure) {
    executor.execute(() -> completion.completeExceptionally(failure));
  }

  /** Fails this feed if {@code start}, which precedes its events, fails. */
  void forwardFailure(CompletableFuture<?> start) {
    Futures.addCallback(
        start,
        (_, failure) -> {
          if (failure != null) {
            completion.completeExceptionally(failure);
          }
        });
  }

  private synchronized void deliverEvent(Predicate<StreamListener> event) {
    try {
      if (!completion.isDone() && !event.test(listener)) {
        close();
      }
    } catch (RuntimeException | Error e) {
      completion.completeExceptionally(e);
    }
  }
}
