package io.revmirror.etcd.call;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.handler.codec.http2.Http2Error;
import io.revmirror.server.scheduler.MemoryBudget;
import io.revmirror.server.scheduler.MemoryBudget.UnsentResponse;
import io.revmirror.server.service.StoreService;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Sends the responses of unary calls, and charges them until their clients have received them. */
public final class UnaryResponder {
  private final StoreService store;
  private final MemoryBudget budget;

  public UnaryResponder(StoreService store) {
    this.store = store;
    budget = store.getMemoryBudget();
  }

  /** Throws unless {@code responseBytes} fit the share of the client, or its minimum allowance. */
  public void requireCapacity(long clientId, long responseBytes) {
    EtcdErrors.requireCondition(
        budget.tryMakeRoom(clientId, responseBytes)
            || budget.getClientBytes(clientId) + responseBytes
                <= RequestMeter.SMALL_CONNECTION_BYTES,
        EtcdErrors.TOO_MANY_REQUESTS);
  }

  /** Charges {@code responseBytes} while {@code operation} runs, or throws if they do not fit. */
  public <T> CompletableFuture<T> runWithReservation(
      long clientId, long responseBytes, Supplier<CompletableFuture<T>> operation) {
    EtcdErrors.requireCondition(
        budget.tryReserveBytes(clientId, responseBytes), EtcdErrors.TOO_MANY_REQUESTS);
    return CompletableFuture.completedFuture(operation)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> budget.addBytes(clientId, -responseBytes));
  }

  /** Runs {@code operation} and sends its result or failure. Call it from the service method. */
  public <T extends MessageLite> void sendResponse(
      StreamObserver<T> observer, Supplier<CompletableFuture<T>> operation) {
    var _ = sendResponse(observer, MessageLite::getSerializedSize, operation);
  }

  /** The future completes once gRPC has copied the response, or the call has failed. */
  public <T> CompletableFuture<T> sendResponse(
      StreamObserver<T> observer,
      ToIntFunction<T> sizeGetter,
      Supplier<CompletableFuture<T>> operation) {
    ServerCallStreamObserver<T> call = (ServerCallStreamObserver<T>) observer;
    Caller caller = Caller.getCurrent();
    Http2Call transport = Http2Call.getCurrent();
    CompletableFuture<@Nullable Void> callEnd = new CompletableFuture<>();
    call.setOnCloseHandler(() -> callEnd.complete(null));
    call.setOnCancelHandler(() -> callEnd.complete(null));
    // The request may arrive long after its headers, and the result may follow a revocation.
    Runnable revocationCheck = () -> store.requireNotRevoked(caller.identity());
    return CompletableFuture.runAsync(revocationCheck, Runnable::run)
        .thenCompose(_ -> operation.get())
        .whenComplete((_, _) -> revocationCheck.run())
        .whenComplete(
            (response, exception) -> {
              if (exception != null) {
                Status status = EtcdErrors.fromException(exception, caller.identity());
                if (status.getCode() == Status.Code.PERMISSION_DENIED) {
                  caller.onDenied().run();
                }
                call.onError(
                    (transport.hasAppliedWrite() ? EtcdErrors.replaceRefusal(status) : status)
                        .asRuntimeException());
                return;
              }
              UnsentResponse unsent =
                  chargeResponse(transport, caller.clientId(), sizeGetter.applyAsInt(response));
              var _ = callEnd.thenRun(() -> budget.releaseResponse(unsent));
              call.onNext(response);
              call.onCompleted();
            });
  }

  private UnsentResponse chargeResponse(Http2Call call, long clientId, int byteCount) {
    budget.addBytes(clientId, byteCount);
    if (byteCount > ReadProgress.MIN_PROGRESS_BYTES) {
      call.trackProgress();
    }
    return budget.addResponse(
        clientId,
        () -> budget.addBytes(clientId, -byteCount),
        () -> call.resetStream(Http2Error.CANCEL),
        call::isBeingRead);
  }
}
