package io.revmirror.etcd.kv;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.LeaseKeepAliveRequest;
import io.revmirror.etcd.api.LeaseKeepAliveResponse;
import io.revmirror.etcd.call.Caller;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.Http2Call;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * One stream of renewals. It runs a bounded number at a time, answers them in order, and accepts no
 * further one while its client does not read. Any failure ends it. Confined to the loop of its
 * channel.
 */
final class KeepAliveStream implements StreamObserver<LeaseKeepAliveRequest> {
  private static final int MAX_IN_FLIGHT_COUNT = 64;

  private final ServerCallStreamObserver<LeaseKeepAliveResponse> call;
  private final Caller caller;
  private final Function<LeaseKeepAliveRequest, CompletableFuture<LeaseKeepAliveResponse>> renewal;
  private final Queue<CompletableFuture<LeaseKeepAliveResponse>> responses = new ArrayDeque<>();

  private final Executor executor;

  private boolean isMessageRequested;
  private boolean hasClientFinished;
  private boolean isClosed;

  private KeepAliveStream(
      ServerCallStreamObserver<LeaseKeepAliveResponse> call,
      Caller caller,
      Function<LeaseKeepAliveRequest, CompletableFuture<LeaseKeepAliveResponse>> renewal) {
    this.call = call;
    this.caller = caller;
    this.renewal = renewal;
    executor = Http2Call.getCurrent()::runAfterMessages;
  }

  /** Call it from the service method. */
  static KeepAliveStream open(
      ServerCallStreamObserver<LeaseKeepAliveResponse> call,
      Caller caller,
      Function<LeaseKeepAliveRequest, CompletableFuture<LeaseKeepAliveResponse>> renewal) {
    KeepAliveStream stream = new KeepAliveStream(call, caller, renewal);
    call.disableAutoRequest();
    call.setOnReadyHandler(stream::scheduleStep);
    call.setOnCancelHandler(() -> stream.isClosed = true);
    stream.scheduleStep();
    return stream;
  }

  @Override
  public void onNext(LeaseKeepAliveRequest request) {
    isMessageRequested = false;
    CompletableFuture<LeaseKeepAliveResponse> response =
        CompletableFuture.completedFuture(request).thenCompose(renewal);
    responses.add(response);
    var _ = response.whenComplete((_, _) -> scheduleStep());
    scheduleStep();
  }

  @Override
  public void onError(Throwable cause) {
    isClosed = true;
  }

  @Override
  public void onCompleted() {
    hasClientFinished = true;
    scheduleStep();
  }

  private void scheduleStep() {
    executor.execute(this::runStep);
  }

  private void runStep() {
    while (!isClosed && !responses.isEmpty() && responses.element().isDone()) {
      sendResponse(responses.remove());
    }
    if (isClosed) {
      return;
    }
    if (hasClientFinished && responses.isEmpty()) {
      isClosed = true;
      call.onCompleted();
    } else if (!isMessageRequested && responses.size() < MAX_IN_FLIGHT_COUNT && call.isReady()) {
      isMessageRequested = true;
      call.request(1);
    }
  }

  private void sendResponse(CompletableFuture<LeaseKeepAliveResponse> response) {
    if (!response.isCompletedExceptionally()) {
      call.onNext(response.resultNow());
      return;
    }
    Status status = EtcdErrors.fromException(response.exceptionNow());
    if (status.getCode() == Status.Code.PERMISSION_DENIED) {
      caller.onDenied().run();
    }
    isClosed = true;
    call.onError(status.asRuntimeException());
  }
}
