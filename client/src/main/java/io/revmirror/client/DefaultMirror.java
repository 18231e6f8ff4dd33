package io.revmirror.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.sync.LoadOptions;
import io.revmirror.client.internal.sync.MirrorSync;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Assembles a client whose views are on its own replica. */
final class DefaultMirror extends AbstractClient implements Mirror {
  private static final long LISTENER_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  private final ClientContext context;
  private final MirrorSync sync;
  private final Executor executor;

  private DefaultMirror(ClientContext context, ClusterConnections cluster, MirrorSync sync) {
    super(context, cluster, sync.createBackend(), sync.getStreamedOutcomes());
    this.context = context;
    this.sync = sync;
    this.executor = context.getConfig().executor();
  }

  static DefaultMirror start(ClientContext context, LoadOptions options) {
    try {
      ClusterConnections cluster = new ClusterConnections(context);
      DefaultMirror mirror =
          new DefaultMirror(context, cluster, new MirrorSync(context, cluster, options));
      context.start();
      return mirror;
    } catch (RuntimeException e) {
      context.close();
      throw e;
    }
  }

  @Override
  public void waitUntilReady(Duration timeout) {
    Futures.joinFuture(sync.waitUntilFresh(ClientBuilder.toTimeoutNanos("timeout", timeout)));
  }

  @Override
  public ListenerRegistration addListener(ChangeListener listener) {
    ListenerDispatcher dispatcher =
        new ListenerDispatcher(
            requireNonNull(listener, "listener"), executor, this::scheduleListenerRetry);
    sync.addSubscriber(dispatcher);
    return () -> {
      dispatcher.close();
      sync.removeSubscriber(dispatcher);
    };
  }

  @Override
  public ListenerRegistration addTraceListener(Consumer<TransactionTrace> listener) {
    sync.getTracer().addListener(requireNonNull(listener, "listener"));
    return () -> sync.getTracer().removeListener(listener);
  }

  @Override
  public MirrorStatistics getStatistics() {
    return sync.getStatistics();
  }

  private void scheduleListenerRetry(Runnable retry) {
    var _ =
        context.callOnLoop(
            _ ->
                context
                    .getLoop()
                    .schedule(LISTENER_RETRY_DELAY_NANOS, () -> executor.execute(retry)));
  }

  /** Waits until the mirror serves, for as long as each {@code timeoutNanos} brings progress. */
  void waitForFirstLoad(long timeoutNanos) {
    while (true) {
      BooleanSupplier hasProgress = sync.trackProgress();
      try {
        Futures.joinFuture(sync.waitUntilFresh(timeoutNanos));
        return;
      } catch (UnavailableException e) {
        if (!hasProgress.getAsBoolean()) {
          throw e;
        }
      }
    }
  }
}
