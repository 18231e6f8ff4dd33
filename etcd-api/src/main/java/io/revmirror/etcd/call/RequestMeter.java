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
import io.revmirror.protocol.runtime.MemoryLimits;
import io.revmirror.server.scheduler.MemoryBudget;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the requests of open calls to the budget of the node; gRPC itself bounds only each
 * message. Register it both as a stream tracer factory and as an interceptor, on a server with a
 * direct executor.
 *
 * <p>A call is refused while its message is still arriving, and the service then never sees that
 * message, so a refused write has no effect. Small requests are admitted beyond the share of a
 * connection, and its first few even if the budget is exhausted.
 */
public final class RequestMeter extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final long SMALL_REQUEST_BYTES = 16 << 10;
  static final long SMALL_CONNECTION_BYTES = 32 << 10;

  /** Streams may hold this multiple of the free memory, and always a quarter of the capacity. */
  private static final int MAX_STREAM_TO_FREE_RATIO = 7;

  /**
   * The objects of one element of a repeated field, such as an operation of a transaction, on the
   * receiving node and again on the leader.
   */
  private static final long ELEMENT_BYTES = 512;

  /** Exceeds the elements of every request that a service accepts. */
  private static final int MAX_ELEMENT_COUNT = 1 << 14;

  private static final Context.Key<StreamUsage> USAGE_KEY = Context.key("stream-usage");

  private final MemoryBudget budget;
  private final LongSupplier clientIdSupplier;
  private final long callOverheadBytes;
  private final AtomicLong streamBytes = new AtomicLong();

  /**
   * {@code clientIdSupplier} identifies the connection of the call that is starting. Each open call
   * is charged {@code callOverheadBytes}, and a stream as much again for its state in the service.
   */
  public RequestMeter(MemoryBudget budget, LongSupplier clientIdSupplier, long callOverheadBytes) {
    this.callOverheadBytes = callOverheadBytes;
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
    StreamUsage usage = USAGE_KEY.get();
    RefusableCall<Q, R> refusable = new RefusableCall<>(call, usage::releaseMessage);
    if (!usage.tryAttachCall(refusable)) {
      return CallerInterceptor.refuseCall(refusable, EtcdErrors.TOO_MANY_REQUESTS);
    }
    return new SimpleForwardingServerCallListener<>(handler.startCall(refusable, headers)) {
      @Override
      public void onMessage(Q message) {
        if (refusable.acceptMessage()) {
          super.onMessage(message);
        }
      }
    };
  }

  /**
   * Charges the current call for the {@code elementCount} elements of the repeated fields of a
   * message that is about to be parsed. Returns false if the call has been refused.
   */
  static boolean tryChargeElements(long elementCount) {
    return USAGE_KEY.get().tryAddElements(elementCount);
  }

  /** Ends the current call with {@code status}. Its service does not get the current message. */
  static void refuseCurrentCall(Status status) {
    USAGE_KEY.get().refuseCall(status);
  }

  /** A stream may never end, so streams must leave memory for requests. */
  private boolean hasRoomForStreams() {
    return streamBytes.get()
        <= Math.max(
            budget.getCapacityBytes() / 4, MAX_STREAM_TO_FREE_RATIO * budget.getFreeBytes());
  }

  private final class StreamUsage extends ServerStreamTracer {
    private @Nullable RefusableCall<?, ?> call;
    private long clientId;
    private long wireBytes;
    private long uncompressedBytes;
    private long objectBytes;
    private long chargedBytes;
    private boolean isClosed;

    synchronized boolean tryAttachCall(RefusableCall<?, ?> startedCall) {
      call = startedCall;
      clientId = clientIdSupplier.getAsLong();
      updateCharge();
      return hasRoom() && (startedCall.isUnary() || hasRoomForStreams());
    }

    synchronized void refuseCall(Status status) {
      Objects.requireNonNull(call).refuseCall(status);
    }

    synchronized boolean tryAddElements(long elementCount) {
      RefusableCall<?, ?> attachedCall = Objects.requireNonNull(call);
      if (elementCount > MAX_ELEMENT_COUNT) {
        // Of the unary requests, only a transaction has repeated fields.
        attachedCall.refuseCall(
            attachedCall.isUnary() ? EtcdErrors.TOO_MANY_OPERATIONS : EtcdErrors.REQUEST_TOO_LARGE);
      } else if (elementCount > 0) {
        addBytes(0, 0, ELEMENT_BYTES * elementCount);
      }
      return !attachedCall.isClosed();
    }

    /** The service of a stream holds each message until it requests the next. */
    synchronized void releaseMessage() {
      wireBytes = 0;
      uncompressedBytes = 0;
      objectBytes = 0;
      updateCharge();
    }

    @Override
    public Context filterContext(Context context) {
      return context.withValue(USAGE_KEY, this);
    }

    @Override
    public void inboundWireSize(long byteCount) {
      addBytes(byteCount, 0, 0);
    }

    /** For a compressed message, gRPC calls this while it parses, before the service gets it. */
    @Override
    public void inboundUncompressedSize(long byteCount) {
      addBytes(0, byteCount, 0);
    }

    @Override
    public synchronized void streamClosed(Status status) {
      isClosed = true;
      updateCharge();
    }

    private synchronized void addBytes(
        long addedWireBytes, long addedUncompressedBytes, long addedObjectBytes) {
      wireBytes += addedWireBytes;
      uncompressedBytes += addedUncompressedBytes;
      objectBytes += addedObjectBytes;
      updateCharge();
      if (call != null && !isClosed && !hasRoom()) {
        call.refuseCall(EtcdErrors.TOO_MANY_REQUESTS);
      }
    }

    private long getRequestBytes() {
      return MemoryLimits.getForwardedFootprint(Math.max(wireBytes, uncompressedBytes))
          + objectBytes;
    }

    private boolean hasRoom() {
      if (getRequestBytes() > SMALL_REQUEST_BYTES) {
        return budget.tryMakeRoom(clientId, 0);
      }
      return !budget.isExhausted()
          || budget.getClientBytes(clientId) <= SMALL_CONNECTION_BYTES
          || budget.tryMakeRoom(clientId, 0);
    }

    private void updateCharge() {
      if (call != null) {
        long overheadBytes = call.isUnary() ? callOverheadBytes : 2 * callOverheadBytes;
        long byteCount = isClosed ? 0 : overheadBytes + getRequestBytes();
        budget.addBytes(clientId, byteCount - chargedBytes);
        if (!call.isUnary()) {
          streamBytes.addAndGet(byteCount - chargedBytes);
        }
        chargedBytes = byteCount;
      }
    }
  }

  /** Serializes a refusal, which comes from the transport's thread, with the service's output. */
  private static final class RefusableCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final Runnable onStreamRequest;
    private boolean isClosed;
    private boolean hasAcceptedMessage;

    RefusableCall(ServerCall<Q, R> call, Runnable onStreamRequest) {
      super(call);
      this.onStreamRequest = onStreamRequest;
    }

    @Override
    public void request(int messageCount) {
      if (!isUnary()) {
        onStreamRequest.run();
      }
      super.request(messageCount);
    }

    boolean isUnary() {
      return getMethodDescriptor().getType().clientSendsOneMessage();
    }

    synchronized boolean acceptMessage() {
      hasAcceptedMessage = true;
      return !isClosed;
    }

    synchronized boolean isClosed() {
      return isClosed;
    }

    synchronized void refuseCall(Status status) {
      if (!isUnary() || !hasAcceptedMessage) {
        close(status, new Metadata());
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
