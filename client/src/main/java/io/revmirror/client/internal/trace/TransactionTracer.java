package io.revmirror.client.internal.trace;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.TransactionTrace;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.trace.ProcessActivity;
import io.revmirror.protocol.trace.TraceReply;
import io.revmirror.protocol.trace.TraceRequest;
import io.revmirror.protocol.trace.TraceStage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Samples the transactions of a mirror while it has a listener. The mirror times its own stages,
 * and asks the nodes for theirs after the transaction has ended. Each stage is a difference on one
 * clock, and {@link TraceStage#NETWORK} is the remainder, so no clocks are compared.
 */
public final class TransactionTracer {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final ClientContext context;
  private final Supplier<@Nullable RpcConnection> leaderSupplier;
  private final Supplier<@Nullable RpcConnection> sourceSupplier;
  private final List<Consumer<TransactionTrace>> listeners;
  private final AtomicLong nextSampleNanos;
  private boolean isApplying;
  private long applyStartNanos;

  /** The suppliers are called on the event loop. {@code listeners} is thread-safe. */
  public TransactionTracer(
      ClientContext context,
      List<Consumer<TransactionTrace>> listeners,
      Supplier<@Nullable RpcConnection> leaderSupplier,
      Supplier<@Nullable RpcConnection> sourceSupplier) {
    this.context = context;
    this.listeners = listeners;
    this.leaderSupplier = leaderSupplier;
    this.sourceSupplier = sourceSupplier;
    nextSampleNanos = new AtomicLong(context.getNanoTime());
  }

  /** Returns the recorder of a transaction that began at {@code startNanos}. Thread-safe. */
  public TraceRecorder beginTransaction(long startNanos) {
    long dueNanos = nextSampleNanos.get();
    return !listeners.isEmpty()
            && startNanos - dueNanos >= 0
            && nextSampleNanos.compareAndSet(dueNanos, startNanos + SAMPLE_INTERVAL_NANOS)
        ? new SampledTransaction(startNanos)
        : TraceRecorder.NONE;
  }

  /** Called on the loop before batches are applied, which may end attempts. */
  public void beginApply(long nowNanos) {
    isApplying = true;
    applyStartNanos = nowNanos;
  }

  public void endApply() {
    isApplying = false;
  }

  /** Each hand-off between the steps of a transaction orders the accesses to this state. */
  private final class SampledTransaction implements TraceRecorder {
    private final Map<TraceStage, Duration> durations = new EnumMap<>(TraceStage.class);
    private final List<Long> sequences = new ArrayList<>();
    private final long startNanos;
    private ProcessActivity activity = context.getEnvironment().getProcessActivity();
    private long lastStepNanos;

    SampledTransaction(long startNanos) {
      this.startNanos = startNanos;
      lastStepNanos = startNanos;
    }

    @Override
    public void endStage(TraceStage stage) {
      endStageAt(stage, context.getNanoTime());
    }

    @Override
    public void endBody() {
      endStage(TraceStage.BODY);
      context.getLoop().execute(() -> endStage(TraceStage.MIRROR_QUEUE));
    }

    @Override
    public void endAttempt(TransactionId transactionId) {
      sequences.add(transactionId.sequence());
      boolean isStreamed = context.getLoop().isInEventLoop() && isApplying;
      if (isStreamed) {
        endStageAt(TraceStage.NETWORK, applyStartNanos);
      }
      endStage(isStreamed ? TraceStage.APPLY : TraceStage.NETWORK);
    }

    @Override
    public void endTransaction(long revision) {
      endStage(TraceStage.CALLER_WAKE_UP);
      if (sequences.size() <= TraceRequest.MAX_ATTEMPT_COUNT) {
        context.getLoop().execute(() -> queryNodes(revision));
      }
    }

    private void endStageAt(TraceStage stage, long endNanos) {
      addDuration(stage, endNanos - lastStepNanos);
      lastStepNanos = endNanos;
    }

    private void addDuration(TraceStage stage, long durationNanos) {
      durations.merge(stage, Duration.ofNanos(durationNanos), Duration::plus);
    }

    private void queryNodes(long revision) {
      activity = context.getEnvironment().getProcessActivity().minus(activity);
      RpcConnection leader = leaderSupplier.get();
      RpcConnection source = sourceSupplier.get();
      if (leader == null || source == null) {
        return;
      }
      Futures.handleReply(
          queryNode(leader, sequences, revision)
              .thenCombine(queryNode(source, List.of(), revision), List::of),
          replies -> reportTrace(replies.getFirst(), replies.getLast()),
          _ -> {});
    }

    private CompletableFuture<TraceReply> queryNode(
        RpcConnection node, List<Long> attemptSequences, long revision) {
      return node.call(
          new TraceRequest(attemptSequences, revision, lastStepNanos - startNanos),
          TraceReply.class,
          REPLY_TIMEOUT_NANOS);
    }

    private void reportTrace(TraceReply leader, TraceReply source) {
      if (leader.spans().isEmpty() || source.spans().isEmpty()) {
        return;
      }
      for (TraceReply reply : List.of(leader, source)) {
        for (TraceReply.Span span : reply.spans()) {
          addDuration(span.stage(), span.durationNanos());
          addDuration(TraceStage.NETWORK, -span.durationNanos());
        }
      }
      for (TraceStage stage : TraceStage.values()) {
        durations.putIfAbsent(stage, Duration.ZERO);
      }
      TransactionTrace trace =
          new TransactionTrace(
              Duration.ofNanos(lastStepNanos - startNanos),
              sequences.size(),
              Collections.unmodifiableMap(durations),
              activity,
              leader.activity(),
              source.activity(),
              leader.isWritingCheckpoint() || source.isWritingCheckpoint());
      listeners.forEach(listener -> context.dispatchTask(() -> listener.accept(trace), _ -> {}));
    }
  }
}
