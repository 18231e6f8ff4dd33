package io.revmirror.etcd.watch;

import io.revmirror.etcd.call.MonotonicRevision;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.service.StoreService;
import java.util.concurrent.Semaphore;

/**
 * What the streams of one event loop share. Only {@code loop} and {@code rowCache} differ between
 * loops.
 *
 * @param freeWatcherBytes the memory that remains for the state of watchers
 */
record WatchContext(
    StoreService store,
    MonotonicRevision revisions,
    SendBudget sendBudget,
    Semaphore freeWatcherBytes,
    EventLoop loop,
    ChangedRows.Cache rowCache) {}
