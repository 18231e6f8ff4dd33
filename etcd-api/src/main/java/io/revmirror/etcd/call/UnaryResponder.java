package io.revmirror.etcd.call;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.handler.codec.http2.Http2Error;
import io.revmirror.server.scheduler.MemoryBudget;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the responses of unary calls, and bounds the bytes that clients have yet to receive. At the
 * bound, calls that are stalled are canceled, and otherwise new ones are refused.
 */
public final class UnaryResponder {
  private static final long MAX_UNSENT_BYTES = 256 << 20;

  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private record UnsentResponse(long clientId, int byteCount, long sendNanos) {}

  private final LongSupplier nanoClock;
  private final SequencedMap<Http2Call, UnsentResponse> unsentResponses = new LinkedHashMap<>();
  private final MemoryBudget budget = new MemoryBudget(MAX_UNSENT_BYTES);

  public UnaryResponder(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /**
   * Throws if the client has too many unsent responses. Call it before producing one that may be
   * large.
   */
  public synchronized void requireCapacity(long clientId) {
    while (!budget.isWithinShare(clientId)) {
      Map.Entry<Http2Call, UnsentResponse> oldest = unsentResponses.firstEntry();
      EtcdErrors.requireCondition(
          nanoClock.getAsLong() - oldest.getValue().sendNanos() >= STALL_TIMEOUT_NANOS,
          EtcdErrors.TOO_MANY_REQUESTS);
      removeResponse(oldest.getKey());
      oldest.getKey().resetStream(Http2Error.CANCEL);
    }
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
    return CompletableFuture.completedFuture(operation)
        .thenCompose(Supplier::get)
        .whenComplete(
            (response, exception) -> {
              if (exception != null) {
                Status status = EtcdErrors.fromException(exception);
                if (status.getCode() == Status.Code.PERMISSION_DENIED) {
                  caller.onDenied().run();
                }
                call.onError(status.asRuntimeException());
                return;
              }
              addResponse(transport, caller.clientId(), sizeGetter.applyAsInt(response));
              var _ = callEnd.thenRun(() -> removeResponse(transport));
              call.onNext(response);
              call.onCompleted();
            });
  }

  private synchronized void addResponse(Http2Call call, long clientId, int byteCount) {
    unsentResponses.put(call, new UnsentResponse(clientId, byteCount, nanoClock.getAsLong()));
    budget.addBytes(clientId, byteCount);
  }

  private synchronized void removeResponse(Http2Call call) {
    UnsentResponse response = unsentResponses.remove(call);
    if (response != null) {
      budget.addBytes(response.clientId(), -response.byteCount());
    }
  }
}
