package io.revmirror.client.internal.trace;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.TransactionTrace;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.trace.ProcessActivity;
import io.revmirror.protocol.trace.TraceReply;
import io.revmirror.protocol.trace.TraceRequest;
import io.revmirror.protocol.trace.TraceStage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Traces the transactions of a mirror that a listener may get. The mirror times its own stages, and
 * asks the nodes for theirs after a commit. Each stage is a difference on one clock, and {@link
 * TraceStage#NETWORK} is the remainder, so no clocks are compared.
 */
public final class TransactionTracer {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** A stall makes every transaction slow, and their traces must not prolong it. */
  private static final int MAX_PENDING_QUERY_COUNT = 4;

  private static final TraceReply NO_REPLY = new TraceReply(List.of(), ProcessActivity.NONE, false);

  private final ClientContext context;
  private final Supplier<@Nullable RpcConnection> leaderSupplier;
  private final Supplier<@Nullable RpcConnection> sourceSupplier;
  private final List<TraceListener> listeners;
  private final AtomicLong nextSampleNanos;

  /** Taken with each sample, because it is too expensive for every transaction. */
  private volatile ProcessActivity sampledActivity = ProcessActivity.NONE;

  private int pendingQueryCount;
  private boolean isApplying;
  private long applyStartNanos;

  /** The suppliers are called on the event loop. {@code listeners} is thread-safe. */
  public TransactionTracer(
      ClientContext context,
      List<TraceListener> listeners,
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
    if (listeners.isEmpty()) {
      return TraceRecorder.NONE;
    }
    long dueNanos = nextSampleNanos.get();
    if (startNanos - dueNanos >= 0) {
      sampledActivity = context.getEnvironment().getProcessActivity();
      if (nextSampleNanos.compareAndSet(dueNanos, startNanos + SAMPLE_INTERVAL_NANOS)) {
        return new TracedTransaction(startNanos, true);
      }
    }
    for (TraceListener listener : listeners) {
      if (listener.minLatency() != null) {
        return new TracedTransaction(startNanos, false);
      }
    }
    return TraceRecorder.NONE;
  }

  /** Called on the loop before batches are applied, which may end attempts. */
  public void beginApply(long nowNanos) {
    isApplying = true;
    applyStartNanos = nowNanos;
  }

  public void endApply() {
    isApplying = false;
  }

  private final class TracedTransaction implements TraceRecorder {
    private final Map<TraceStage, Duration> durations = new EnumMap<>(TraceStage.class);
    private final List<Long> sequences = new ArrayList<>();
    private final long startNanos;
    private final long startMillis = context.getEnvironment().currentTimeMillis();
    private final boolean isSampled;
    private ProcessActivity activity = sampledActivity;
    private long lastStepNanos;
    private TraceStage currentStage = TraceStage.ADMISSION_WAIT;
    private int attemptCount;
    private TransactionId lastId = TransactionId.NONE;
    private @Nullable Conflict lastConflict;
    private @Nullable RevmirrorException failure;
    private boolean isEnded;

    TracedTransaction(long startNanos, boolean isSampled) {
      this.startNanos = startNanos;
      this.isSampled = isSampled;
      lastStepNanos = startNanos;
    }

    @Override
    public synchronized void beginStage(TraceStage stage) {
      beginStageAt(stage, context.getNanoTime());
    }

    @Override
    public synchronized void beginBody() {
      attemptCount++;
      beginStage(TraceStage.BODY);
    }

    @Override
    public void beginAttempt() {
      beginStage(TraceStage.MIRROR_QUEUE);
      context.getLoop().execute(() -> beginStage(TraceStage.NETWORK));
    }

    @Override
    public synchronized void endAttempt(TransactionId transactionId, @Nullable Conflict conflict) {
      sequences.add(transactionId.sequence());
      lastId = transactionId;
      if (context.getLoop().isInEventLoop() && isApplying) {
        beginStageAt(TraceStage.APPLY, applyStartNanos);
      }
      if (conflict != null) {
        lastConflict = conflict;
      }
      beginStage(conflict != null ? TraceStage.CATCH_UP : TraceStage.CALLER_WAKE_UP);
    }

    @Override
    public synchronized void failTransaction(RevmirrorException cause) {
      if (!isEnded) {
        failure = cause;
        lastId =
            cause instanceof OutcomeUnknownException unknown ? unknown.getTransactionId() : lastId;
        endTransaction(0);
      }
    }

    @Override
    public synchronized void endTransaction(long revision) {
      if (isEnded) {
        return;
      }
      beginStage(currentStage);
      isEnded = true;
      Duration latency = Duration.ofNanos(lastStepNanos - startNanos);
      List<TraceListener> receivers =
          listeners.stream()
              .filter(listener -> listener.acceptsTransaction(isSampled, failure != null, latency))
              .toList();
      if (!receivers.isEmpty()) {
        context.getLoop().execute(() -> queryNodes(revision, receivers));
      }
    }

    private void beginStageAt(TraceStage stage, long timeNanos) {
      if (!isEnded) {
        addDuration(currentStage, timeNanos - lastStepNanos);
        lastStepNanos = timeNanos;
        currentStage = stage;
      }
    }

    private void addDuration(TraceStage stage, long durationNanos) {
      durations.merge(stage, Duration.ofNanos(durationNanos), Duration::plus);
    }

    private synchronized void queryNodes(long revision, List<TraceListener> receivers) {
      activity = context.getEnvironment().getProcessActivity().minus(activity);
      RpcConnection leader = leaderSupplier.get();
      RpcConnection source = sourceSupplier.get();
      if (leader == null
          || source == null
          || revision == 0
          || sequences.size() > TraceRequest.MAX_ATTEMPT_COUNT
          || (!isSampled && pendingQueryCount >= MAX_PENDING_QUERY_COUNT)) {
        reportTrace(receivers, NO_REPLY, NO_REPLY);
        return;
      }
      pendingQueryCount++;
      Futures.addCallback(
          queryNode(leader, sequences, revision)
              .thenCombine(queryNode(source, List.of(), revision), List::of),
          (replies, _) -> {
            pendingQueryCount--;
            if (replies == null || replies.stream().anyMatch(reply -> reply.spans().isEmpty())) {
              reportTrace(receivers, NO_REPLY, NO_REPLY);
            } else {
              reportTrace(receivers, replies.getFirst(), replies.getLast());
            }
          });
    }

    private CompletableFuture<TraceReply> queryNode(
        RpcConnection node, List<Long> attemptSequences, long revision) {
      return node.call(
          new TraceRequest(attemptSequences, revision, lastStepNanos - startNanos),
          TraceReply.class,
          REPLY_TIMEOUT_NANOS);
    }

    private synchronized void reportTrace(
        List<TraceListener> receivers, TraceReply leader, TraceReply source) {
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
              Instant.ofEpochMilli(startMillis),
              lastId,
              Optional.ofNullable(lastConflict).map(Conflict::describeKey),
              Optional.ofNullable(failure),
              Duration.ofNanos(lastStepNanos - startNanos),
              attemptCount,
              !leader.spans().isEmpty(),
              Collections.unmodifiableMap(durations),
              activity,
              leader.activity(),
              source.activity(),
              leader.isWritingCheckpoint() || source.isWritingCheckpoint());
      for (TraceListener receiver : receivers) {
        if (trace.hasNodeStages() || receiver.minLatency() != null) {
          context.dispatchTask(() -> receiver.consumer().accept(trace), _ -> {});
        }
      }
    }
  }
}
