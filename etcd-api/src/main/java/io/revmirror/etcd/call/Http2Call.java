package io.revmirror.etcd.call;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP/2 stream of a gRPC call. Thread-safe; operations run in order on the loop of the
 * channel.
 *
 * <p>It has operations that grpc-java lacks. That library copies each message for each call, so the
 * same event costs its size once for every client that does not read. And it closes a call only
 * behind the unread messages, so a server cannot free them.
 */
public final class Http2Call {
  static final Context.Key<Http2Call> CONTEXT_KEY = Context.key("http2-call");

  private static final Logger LOGGER = LoggerFactory.getLogger(Http2Call.class);

  /** The compression flag and the length. */
  private static final int MESSAGE_PREFIX_BYTES = 5;

  /**
   * The user agents of libraries that repeat a call after {@code REFUSED_STREAM}, and read their
   * sockets while they are idle.
   */
  private static final Pattern REPEATING_USER_AGENT =
      Pattern.compile("\\bgrpc-(go|java-netty|node-js)/");

  /** grpc-go keeps 256 KiB of a request for its repetition, and the other libraries 1 MiB. */
  private static final int MAX_REPEATED_REQUEST_BYTES = 250 << 10;

  private final ServerCall<?, ?> call;
  private final ChannelHandlerContext context;
  private final Http2ConnectionHandler handler;
  private final Http2Stream stream;
  private final WriteGate gate;
  private final WriteGate.Arrival arrival;
  private final ReadProgress progress;
  private String userAgent = "";
  private boolean isFlushScheduled;
  private volatile boolean hasAppliedWrite;

  /** Call it while {@code channel} handles the request headers of {@code call}. */
  Http2Call(ServerCall<?, ?> call, Channel channel) {
    if (!channel.eventLoop().inEventLoop()) {
      throw new IllegalStateException("the gRPC server must use a direct executor");
    }
    this.call = call;
    context = channel.pipeline().context(Http2ConnectionHandler.class);
    handler = (Http2ConnectionHandler) context.handler();
    stream = handler.connection().stream(handler.connection().remote().lastStreamCreated());
    progress = new ReadProgress(context, handler, stream);
    gate = WriteGate.getOrInstall(context, handler);
    arrival = gate.recordArrival();
  }

  /** Returns the call of the service method that is running on this thread. */
  public static Http2Call getCurrent() {
    return CONTEXT_KEY.get();
  }

  void setUserAgent(String userAgent) {
    this.userAgent = userAgent;
  }

  /**
   * See {@link WriteGate#admitWrite}. Call it from the service method, before the call has any
   * effect.
   */
  public CompletableFuture<WriteAdmission> admitWrite(int requestBytes) {
    Context callContext = Context.current();
    if (gate.isStalled(arrival, callContext)
        && requestBytes <= MAX_REPEATED_REQUEST_BYTES
        && REPEATING_USER_AGENT.matcher(userAgent).find()) {
      gate.sendPingUnlessInFlight(); // Its acknowledgment precedes the repetition.
      CompletableFuture<WriteAdmission> refusal = new CompletableFuture<>();
      runAfterMessages(
          () -> {
            abortStream(Http2Error.REFUSED_STREAM);
            refusal.completeExceptionally(Status.CANCELLED.asRuntimeException());
          });
      return refusal;
    }
    return gate.admitWrite(arrival, callContext);
  }

  /** Returns when the client may have sent this call, assuming that any stall has delayed it. */
  public long estimateSendNanos() {
    return arrival.estimateSendNanos(REPEATING_USER_AGENT.matcher(userAgent).find());
  }

  /** Records that the leader has applied a write of this call, whose response is yet to be sent. */
  public void recordAppliedWrite() {
    hasAppliedWrite = true;
  }

  boolean hasAppliedWrite() {
    return hasAppliedWrite;
  }

  /** Call it from the service method, if the responses are sent with {@link #sendMessages}. */
  public void sendHeaders() {
    call.sendHeaders(new Metadata());
  }

  /**
   * Sends encoded messages without copying them. Runs {@code onReleased} once they are sent or
   * discarded.
   */
  public void sendMessages(List<ByteString> messages, Runnable onReleased) {
    List<ByteBuffer> buffers = new ArrayList<>();
    for (ByteString message : messages) {
      buffers.add(ByteBuffer.allocate(MESSAGE_PREFIX_BYTES).putInt(1, message.size()));
      buffers.addAll(message.asReadOnlyByteBufferList());
    }
    ByteBuf data = Unpooled.wrappedBuffer(buffers.toArray(ByteBuffer[]::new));
    runAfterMessages(() -> writeData(data, onReleased));
  }

  /** Returns whether the client has received bytes of a tracked response in the last 2 s. */
  public boolean isBeingRead() {
    return progress.isRecent();
  }

  /** Tracks a response that gRPC sends. Those of {@link #sendMessages} are always tracked. */
  void trackProgress() {
    runAfterMessages(progress::startSampling);
  }

  /** Runs {@code task} once the earlier messages are queued on the stream. */
  public void runAfterMessages(Runnable task) {
    context.executor().execute(task);
  }

  /**
   * Cancels the call and discards its unsent messages, even if the client does not read its socket.
   */
  public void resetStream(Http2Error error) {
    runAfterMessages(
        () -> {
          if (stream.state() != Http2Stream.State.CLOSED) {
            LOGGER.warn(
                "Canceling a {} call of {}, which does not read its responses",
                call.getMethodDescriptor().getBareMethodName(),
                context.channel().remoteAddress());
            abortStream(error);
          }
        });
  }

  /** Closes the connection once its open calls have ended. */
  public void closeConnection() {
    var _ = context.channel().close();
  }

  private void abortStream(Http2Error error) {
    if (stream.state() == Http2Stream.State.CLOSED) {
      return;
    }
    var _ = handler.resetStream(context, stream.id(), error.code(), context.newPromise());
    // gRPC learns of the end of a stream only through an error.
    handler.onError(
        context,
        true,
        Http2Exception.streamError(stream.id(), Http2Error.STREAM_CLOSED, "reset with %s", error));
    stream.close();
    context.channel().flush();
  }

  private void writeData(ByteBuf data, Runnable onReleased) {
    if (!stream.state().localSideOpen() || stream.isResetSent()) {
      data.release();
      onReleased.run();
      return;
    }
    progress.startSampling();
    var _ =
        handler
            .encoder()
            .writeData(context, stream.id(), data, 0, false, context.newPromise())
            .addListener(_ -> onReleased.run());
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      runAfterMessages(this::flushChannel);
    }
  }

  private void flushChannel() {
    isFlushScheduled = false;
    context.channel().flush();
  }
}
