package io.revmirror.client.internal.sync;

import io.revmirror.client.internal.read.ScopeCheck;
import io.revmirror.client.internal.trace.TraceListener;
import io.revmirror.engine.Engine;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The part of a mirror that outlives a restart of its event loop. */
public final class RetainedState {
  final LoadOptions options;
  final ScopeCheck scopeCheck;
  final List<BatchSubscriber> subscribers = new CopyOnWriteArrayList<>();
  final List<TraceListener> traceListeners = new CopyOnWriteArrayList<>();
  final AtomicLong reloadCount = new AtomicLong();
  final AtomicLong digestMismatchCount = new AtomicLong();
  final AtomicLong finishedDownloadBytes = new AtomicLong();
  final AtomicLong streamBytes = new AtomicLong();
  final AtomicLong staleReadCount = new AtomicLong();

  // The rest belongs to the current loop.
  @Nullable UUID loadedClusterId;

  /** Null while the engine is modified, and therefore after a modification has thrown. */
  @Nullable Engine intactEngine;

  public RetainedState(LoadOptions options) {
    this.options = options;
    scopeCheck = new ScopeCheck(options.scope());
  }

  public void countStaleRead() {
    staleReadCount.incrementAndGet();
  }

  public ScopeCheck getScopeCheck() {
    return scopeCheck;
  }

  /** Returns a thread-safe, modifiable list. */
  public List<BatchSubscriber> getSubscribers() {
    return subscribers;
  }

  /** Returns a thread-safe, modifiable list. */
  public List<TraceListener> getTraceListeners() {
    return traceListeners;
  }
}
