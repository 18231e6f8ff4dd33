package io.revmirror.etcd.call;

import com.google.protobuf.MessageLite;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the responses of unary calls, and counts the bytes that clients have yet to receive. */
public final class UnaryResponder {
  private static final long MAX_UNSENT_BYTES = 256 << 20;

  private final AtomicLong unsentBytes = new AtomicLong();

  /** Throws if too many responses are unsent. Call it before producing one that may be large. */
  public void requireCapacity() {
    EtcdErrors.requireCondition(unsentBytes.get() < MAX_UNSENT_BYTES, EtcdErrors.TOO_MANY_REQUESTS);
  }

  /** Runs {@code operation} and sends its result or failure. Call it from the service method. */
  public <T extends MessageLite> void sendResponse(
      StreamObserver<T> observer, Supplier<CompletableFuture<T>> operation) {
    ServerCallStreamObserver<T> call = (ServerCallStreamObserver<T>) observer;
    CompletableFuture<@Nullable Void> callEnd = new CompletableFuture<>();
    call.setOnCloseHandler(() -> callEnd.complete(null));
    call.setOnCancelHandler(() -> callEnd.complete(null));
    var _ =
        CompletableFuture.completedFuture(operation)
            .thenCompose(Supplier::get)
            .whenComplete(
                (response, exception) -> {
                  if (exception != null) {
                    call.onError(EtcdErrors.fromException(exception).asRuntimeException());
                    return;
                  }
                  int responseBytes = response.getSerializedSize();
                  unsentBytes.addAndGet(responseBytes);
                  var _ = callEnd.thenRun(() -> unsentBytes.addAndGet(-responseBytes));
                  call.onNext(response);
                  call.onCompleted();
                });
  }
}
