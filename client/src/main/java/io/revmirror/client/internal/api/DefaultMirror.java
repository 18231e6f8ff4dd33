package io.revmirror.client.internal.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.ListenerRegistration;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.client.ReadResult;
import io.revmirror.client.StaleReadResult;
import io.revmirror.client.TransactionTrace;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.client.internal.replica.ReplicaBackend;
import io.revmirror.client.internal.support.Timeouts;
import io.revmirror.client.internal.sync.MirrorSync;
import io.revmirror.client.internal.sync.RetainedState;
import io.revmirror.client.internal.trace.TraceListener;
import io.revmirror.engine.model.Scope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client whose views are on its own replica. */
final class DefaultMirror extends AbstractClient implements Mirror {
  private final RetainedState state;
  private final Executor listenerExecutor;

  /** If {@code listenerExecutor} is null, change listeners run on the executor of the context. */
  DefaultMirror(
      Supplier<ClientContext> contextFactory,
      RetainedState state,
      @Nullable Executor listenerExecutor) {
    super(new ClientSupervisor(contextFactory, state), state.getScopeCheck().getScope());
    this.state = state;
    this.listenerExecutor =
        listenerExecutor != null
            ? listenerExecutor
            : task -> getContext().dispatchTask(task, _ -> {});
  }

  @Override
  public void waitUntilReady(Duration timeout) {
    Futures.joinFuture(getSync().waitUntilFresh(Timeouts.toTimeoutNanos("timeout", timeout)));
  }

  @Override
  public <T extends @Nullable Object> StaleReadResult<T> readStale(
      Duration maxAge, Function<View, T> reader) {
    long maxAgeNanos = Timeouts.toTimeoutNanos("maxAge", maxAge);
    long minRevision = waitForMinRevision(0);
    ReplicaBackend.StaleView stale =
        ((ReplicaBackend) getBackend()).openStaleView(minRevision, maxAgeNanos);
    ReadResult<T> result = runReader(stale.view(), reader);
    Duration staleness = stale.checkedStaleness().get();
    if (staleness.toNanos() > StalenessBound.MAX_STALENESS_NANOS) {
      state.countStaleRead();
    }
    return new StaleReadResult<>(result.value(), result.revision(), staleness);
  }

  @Override
  public ListenerRegistration addListener(ChangeListener listener) {
    ListenerDispatcher dispatcher =
        new ListenerDispatcher(
            requireNonNull(listener, "listener"), listenerExecutor, state.getScopeCheck());
    state.getSubscribers().add(dispatcher);
    return () -> {
      dispatcher.close();
      state.getSubscribers().remove(dispatcher);
    };
  }

  @Override
  public ListenerRegistration addTraceListener(Consumer<TransactionTrace> listener) {
    return registerTraceListener(new TraceListener(null, listener));
  }

  @Override
  public ListenerRegistration addTraceListener(
      Duration minLatency, Consumer<TransactionTrace> listener) {
    return registerTraceListener(
        new TraceListener(requireNonNull(minLatency, "minLatency"), listener));
  }

  @Override
  public List<String> getKeyspaces() {
    Scope scope = state.getScopeCheck().getScope();
    return scope.isAll()
        ? List.of()
        : scope.getPrefixes().stream().map(prefix -> new String(prefix, UTF_8)).toList();
  }

  @Override
  public MirrorStatistics getStatistics() {
    return getSync().getStatistics();
  }

  private ListenerRegistration registerTraceListener(TraceListener listener) {
    requireNonNull(listener.consumer(), "listener");
    state.getTraceListeners().add(listener);
    return () -> state.getTraceListeners().remove(listener);
  }

  private MirrorSync getSync() {
    return requireNonNull(getComponents().sync());
  }

  /** Waits until the mirror serves, for as long as each {@code timeoutNanos} brings progress. */
  void waitForFirstLoad(long timeoutNanos) {
    while (true) {
      BooleanSupplier hasProgress = getSync().trackProgress();
      try {
        Futures.joinFuture(getSync().waitUntilFresh(timeoutNanos));
        return;
      } catch (UnavailableException e) {
        if (!hasProgress.getAsBoolean()) {
          throw e;
        }
      }
    }
  }
}
