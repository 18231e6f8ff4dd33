package io.revmirror.client.internal.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.ChangeFeed;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.MirrorState;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.feed.FeedReader;
import io.revmirror.client.internal.sync.MirrorSync;
import io.revmirror.client.internal.sync.RetainedState;
import io.revmirror.client.internal.warmup.LibraryWarmUp;
import io.revmirror.client.internal.warmup.LibraryWarmUp.Goal;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.runtime.PeriodicThread;
import java.lang.ref.Reference;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and closes the components of a client, and replaces them after an {@link
 * OutOfMemoryError}. That error can interrupt any task, so nothing is repaired: threads, sockets
 * and state machines are all discarded. The successor inherits the history that the client has
 * seen, and a mirror's {@link RetainedState}. See journal/client-hosts.md.
 */
final class ClientSupervisor {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** A mirror that loads for this many checks has the time to link its commit path meanwhile. */
  private static final int SLOW_LOAD_CHECKS = 2;

  /**
   * A partial mirror usually serves within 2 s, which linking would extend by 0.8 s on two cores.
   */
  private static final int SLOW_PARTIAL_LOAD_CHECKS = 12;

  /** The full warm-up begins this many checks after the first commit. */
  private static final int WARM_UP_DELAY_CHECKS = 8;

  private static final int MIN_FREE_HEAP_BYTES = 2 << 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientSupervisor.class);

  private final Supplier<ClientContext> contextFactory;
  private final @Nullable RetainedState mirrorState;
  private final Set<ChangeFeed> feeds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

  /** Null if the application owns the environment, which therefore cannot be replaced. */
  private final @Nullable PeriodicThread watchdog;

  private volatile ClientComponents components;
  private volatile boolean isClosed;

  /** The context of a restart that has not finished. */
  private @Nullable ClientContext successorContext;

  private int loadingCheckCount;
  private int committingCheckCount;
  private volatile @Nullable LibraryWarmUp warmUp;

  ClientSupervisor(Supplier<ClientContext> contextFactory, @Nullable RetainedState mirrorState) {
    this.contextFactory = contextFactory;
    this.mirrorState = mirrorState;
    ClientContext context = contextFactory.get();
    try {
      components = ClientComponents.create(context, mirrorState);
    } catch (RuntimeException e) {
      context.close();
      throw e;
    }
    context.start();
    watchdog =
        context.ownsEnvironment()
            ? new PeriodicThread("revmirror-watchdog", CHECK_INTERVAL_NANOS, this::checkComponents)
            : null;
  }

  ClientComponents getComponents() {
    return components;
  }

  /** A feed has a context of its own, so a consumer that catches up delays no commit or read. */
  ChangeFeed openFeed(FeedOptions options, Scope defaultScope) {
    if (!isClosed) {
      FeedReader reader =
          new FeedReader(contextFactory, options, defaultScope, components.cluster());
      ChangeFeed feed =
          new DefaultChangeFeed(reader, options.includesPreviousRows(), feeds::remove);
      feeds.add(feed);
      if (!isClosed) {
        return feed;
      }
      feed.close();
    }
    throw Failures.createClosedFailure();
  }

  void close() {
    beginClose().close();
    closeFeeds();
    stopWatchdog();
  }

  CompletableFuture<@Nullable Void> closeAsync() {
    ClientContext context = beginClose();
    return watchdog == null
        ? context.beginClose().thenRunAsync(this::closeFeeds, context.getConfig().executor())
        : termination.copy();
  }

  private void closeFeeds() {
    feeds.forEach(ChangeFeed::close);
  }

  private synchronized ClientContext beginClose() {
    isClosed = true;
    var _ = components.context().beginClose();
    return components.context();
  }

  private void stopWatchdog() {
    if (watchdog != null) {
      watchdog.close();
    }
    if (warmUp != null) {
      warmUp.close();
    }
    termination.complete(null);
  }

  /** Any step may throw, and is then repeated by the next check. */
  @SuppressWarnings("ReachabilityFenceUsage") // It only keeps an allocation from being elided.
  private void checkComponents() {
    ClientContext context = components.context();
    if (context.hasFailed()) {
      // Throws while the heap is still exhausted.
      Reference.reachabilityFence(new byte[MIN_FREE_HEAP_BYTES]);
      context.closeAfterFailure();
      restartComponents();
    }
    if (isClosed && components.context().beginClose().isDone()) {
      close();
    } else {
      startWarmUpIfDue();
    }
  }

  private void startWarmUpIfDue() {
    MirrorSync sync = components.sync();
    if (sync == null || !LibraryWarmUp.isNeeded(Goal.COMPILED)) {
      return;
    }
    if (components.transactions().getStatistics().commitCount() > 0) {
      if (++committingCheckCount >= WARM_UP_DELAY_CHECKS) {
        startWarmUp(Goal.COMPILED);
      }
    } else if (sync.getStatistics().state() == MirrorState.STARTING
        && ++loadingCheckCount
            >= (sync.getScope().isAll() ? SLOW_LOAD_CHECKS : SLOW_PARTIAL_LOAD_CHECKS)) {
      startWarmUp(Goal.LINKED);
    }
  }

  private void startWarmUp(Goal goal) {
    LibraryWarmUp started = LibraryWarmUp.tryStart(goal);
    if (started != null) {
      warmUp = started;
    }
  }

  private synchronized void restartComponents() {
    if (successorContext != null) {
      successorContext.closeAfterFailure();
      successorContext = null;
    }
    if (isClosed) {
      return;
    }
    ClientContext context = contextFactory.get();
    successorContext = context;
    ClientComponents successor = ClientComponents.create(context, mirrorState);
    successor.inheritState(components);
    context.start();
    components = successor;
    successorContext = null;
    LOGGER.warn("Restarted the client after an OutOfMemoryError");
  }
}
