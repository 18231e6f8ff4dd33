package io.revmirror.etcd.watch;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.etcd.call.Caller;
import io.revmirror.etcd.call.Http2Call;
import io.revmirror.etcd.call.MonotonicRevision;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.service.StoreService;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Assigns each watch stream to an event loop. */
public final class WatchService extends WatchGrpc.WatchImplBase {

  private final List<WatchContext> contexts;
  private final AtomicInteger streamCount = new AtomicInteger();

  public WatchService(StoreService store, MonotonicRevision revisions, List<EventLoop> loops) {
    WatchMemory memory = new WatchMemory(store.getMemoryBudget());
    LeaderMonitor leaderMonitor = new LeaderMonitor(store, loops.getFirst());
    contexts =
        loops.stream()
            .map(
                loop ->
                    new WatchContext(
                        store,
                        revisions,
                        memory,
                        leaderMonitor,
                        loop,
                        new BatchDispatcher(store.getFeed(), loop)))
            .toList();
  }

  @Override
  public StreamObserver<WatchRequest> watch(StreamObserver<WatchResponse> observer) {
    ServerCallStreamObserver<WatchResponse> call =
        (ServerCallStreamObserver<WatchResponse>) observer;
    WatchContext context =
        contexts.get(Math.floorMod(streamCount.getAndIncrement(), contexts.size()));
    Http2Call transport = Http2Call.getCurrent();
    transport.sendHeaders();
    WatchStream stream = new WatchStream(context, call, transport, Caller.getCurrent());
    call.disableAutoRequest();
    call.setOnCancelHandler(() -> stream.runOnLoop(stream::releaseWatchers));
    call.setOnCloseHandler(() -> stream.runOnLoop(stream::releaseWatchers));
    stream.runOnLoop(stream::tick);
    stream.runOnLoop(stream::resumeSending);
    return stream;
  }
}
