package io.revmirror.etcd.watch;

import io.revmirror.etcd.call.MonotonicRevision;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.service.StoreService;

/**
 * What the streams of one event loop share. Only {@code loop} and {@code dispatcher} differ between
 * loops.
 */
record WatchContext(
    StoreService store,
    MonotonicRevision revisions,
    WatchMemory memory,
    LeaderMonitor leaderMonitor,
    EventLoop loop,
    BatchDispatcher dispatcher) {}
