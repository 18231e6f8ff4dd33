package io.revmirror.etcd.watch;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.etcd.call.Caller;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.service.StoreService;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Assigns each watch stream to an event loop. */
public final class WatchService extends WatchGrpc.WatchImplBase {
  private final StoreService store;
  private final List<EventLoop> loops;
  private final AtomicInteger streamCount = new AtomicInteger();

  public WatchService(StoreService store, List<EventLoop> loops) {
    this.store = store;
    this.loops = loops;
  }

  @Override
  public StreamObserver<WatchRequest> watch(StreamObserver<WatchResponse> observer) {
    ServerCallStreamObserver<WatchResponse> call =
        (ServerCallStreamObserver<WatchResponse>) observer;
    EventLoop loop = loops.get(Math.floorMod(streamCount.getAndIncrement(), loops.size()));
    WatchStream stream = new WatchStream(store, loop, call, Caller.getCurrent());
    call.disableAutoRequest();
    call.setOnReadyHandler(() -> stream.runOnLoop(stream::resumeSending));
    call.setOnCancelHandler(() -> stream.runOnLoop(stream::releaseWatchers));
    stream.runOnLoop(stream::tick);
    stream.runOnLoop(stream::resumeSending);
    return stream;
  }
}
