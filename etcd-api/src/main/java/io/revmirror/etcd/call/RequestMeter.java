package io.revmirror.etcd.call;

import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.revmirror.server.scheduler.MemoryBudget;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the requests of open calls to the budget of the node; gRPC itself bounds only each
 * message. Register it both as a stream tracer factory and as an interceptor, on a server with a
 * direct executor.
 *
 * <p>A call is refused while its message is still arriving, and the service then never sees that
 * message, so a refused write has no effect. Small requests are always admitted.
 */
public final class RequestMeter extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final long SMALL_REQUEST_BYTES = 16 << 10;
  private static final Context.Key<StreamUsage> USAGE_KEY = Context.key("stream-usage");

  private final MemoryBudget budget;
  private final LongSupplier clientIdSupplier;

  /** {@code clientIdSupplier} identifies the connection of the call that is starting. */
  public RequestMeter(MemoryBudget budget, LongSupplier clientIdSupplier) {
    this.budget = budget;
    this.clientIdSupplier = clientIdSupplier;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return new StreamUsage();
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> handler) {
    RefusableCall<Q, R> refusable = new RefusableCall<>(call);
    USAGE_KEY.get().attachCall(refusable);
    return new SimpleForwardingServerCallListener<>(handler.startCall(refusable, headers)) {
      @Override
      public void onMessage(Q message) {
        if (refusable.acceptMessage()) {
          super.onMessage(message);
        }
      }
    };
  }

  private final class StreamUsage extends ServerStreamTracer {
    private @Nullable RefusableCall<?, ?> call;
    private long clientId;
    private long streamBytes;
    private boolean isClosed;

    synchronized void attachCall(RefusableCall<?, ?> startedCall) {
      call = startedCall;
      budget.addBytes(clientId, -streamBytes);
      clientId = clientIdSupplier.getAsLong();
      budget.addBytes(clientId, streamBytes);
    }

    @Override
    public Context filterContext(Context context) {
      return context.withValue(USAGE_KEY, this);
    }

    @Override
    public synchronized void inboundWireSize(long byteCount) {
      if (isClosed) {
        return;
      }
      streamBytes += byteCount;
      budget.addBytes(clientId, byteCount);
      if (streamBytes > SMALL_REQUEST_BYTES && call != null && !budget.tryMakeRoom(clientId, 0)) {
        call.refuseCall();
      }
    }

    @Override
    public synchronized void inboundMessageRead(
        int sequence, long wireBytes, long uncompressedBytes) {
      if (call != null && !call.isUnary()) {
        releaseBytes();
      }
    }

    @Override
    public synchronized void streamClosed(Status status) {
      isClosed = true;
      releaseBytes();
    }

    private void releaseBytes() {
      budget.addBytes(clientId, -streamBytes);
      streamBytes = 0;
    }
  }

  /** Serializes a refusal, which comes from the transport's thread, with the service's output. */
  private static final class RefusableCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private boolean isClosed;
    private boolean hasAcceptedMessage;

    RefusableCall(ServerCall<Q, R> call) {
      super(call);
    }

    boolean isUnary() {
      return getMethodDescriptor().getType().clientSendsOneMessage();
    }

    synchronized boolean acceptMessage() {
      hasAcceptedMessage = true;
      return !isClosed;
    }

    synchronized void refuseCall() {
      if (!isUnary() || !hasAcceptedMessage) {
        close(EtcdErrors.TOO_MANY_REQUESTS, new Metadata());
      }
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!isClosed) {
        super.sendHeaders(headers);
      }
    }

    @Override
    public synchronized void sendMessage(R message) {
      if (!isClosed) {
        super.sendMessage(message);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (!isClosed) {
        isClosed = true;
        super.close(status, trailers);
      }
    }
  }
}
