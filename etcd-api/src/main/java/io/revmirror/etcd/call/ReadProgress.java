package io.revmirror.etcd.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;
import io.revmirror.server.scheduler.MemoryBudget;

/**
 * Distinguishes a slow client of one stream from a stalled one, by the flow control window that the
 * stream has used. Confined to the loop of the channel, except for {@link #isRecent}.
 */
final class ReadProgress {

  /** A client that receives less within the stall timeout counts as stalled. */
  static final int MIN_PROGRESS_BYTES = 16 << 10;

  private static final long SAMPLE_INTERVAL_MILLIS = 250;
  private static final AttributeKey<WindowListener> LISTENER_KEY =
      AttributeKey.valueOf("window-listener");

  private final ChannelHandlerContext context;
  private final Http2RemoteFlowController flowController;
  private final Http2Stream stream;
  private long grantedBytes;
  private long sentBytesAtProgress;
  private boolean isSampling;
  private volatile long progressNanos = System.nanoTime() - MemoryBudget.STALL_TIMEOUT_NANOS;

  ReadProgress(ChannelHandlerContext context, Http2ConnectionHandler handler, Http2Stream stream) {
    this.context = context;
    this.stream = stream;
    flowController = handler.encoder().flowController();
    grantedBytes = flowController.windowSize(stream);
    WindowListener listener = context.channel().attr(LISTENER_KEY).get();
    if (listener == null) {
      listener = new WindowListener(handler);
      handler.decoder().frameListener(listener);
      context.channel().attr(LISTENER_KEY).set(listener);
    }
    stream.setProperty(listener.progressKey, this);
  }

  boolean isRecent() {
    return System.nanoTime() - progressNanos < MemoryBudget.STALL_TIMEOUT_NANOS;
  }

  /** Samples until the stream has no queued data. */
  void startSampling() {
    if (!isSampling) {
      isSampling = true;
      var _ =
          context.executor().schedule(this::sampleProgress, SAMPLE_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  private void sampleProgress() {
    isSampling = false;
    long sentBytes = grantedBytes - flowController.windowSize(stream);
    // A larger initial window lowers the count.
    if (Math.abs(sentBytes - sentBytesAtProgress) >= MIN_PROGRESS_BYTES) {
      sentBytesAtProgress = sentBytes;
      progressNanos = System.nanoTime();
    }
    if (flowController.hasFlowControlled(stream)) {
      startSampling();
    }
  }

  /** Passes the window updates of a connection to its streams. */
  private static final class WindowListener extends Http2FrameListenerDecorator {
    private final Http2Connection connection;
    private final Http2Connection.PropertyKey progressKey;

    WindowListener(Http2ConnectionHandler handler) {
      super(handler.decoder().frameListener());
      connection = handler.connection();
      progressKey = connection.newKey();
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment)
        throws Http2Exception {
      Http2Stream stream = connection.stream(streamId);
      if (stream != null && stream.getProperty(progressKey) instanceof ReadProgress progress) {
        progress.grantedBytes += increment;
      }
      super.onWindowUpdateRead(context, streamId, increment);
    }
  }
}
