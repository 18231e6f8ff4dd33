package io.revmirror.etcd.call;

import io.grpc.Attributes;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Stream;

/**
 * Sends {@code RST_STREAM(NO_ERROR)} after the trailers of a call whose request has not ended.
 * grpc-java would retain the stream until the client closes it, and no budget counts an ended call.
 *
 * <p>A stream also remains until its trailers are written. So it closes the connection of a client
 * that keeps opening streams without reading their refusals.
 */
public final class EndedStreamCloser extends ServerTransportFilter {
  private static final int MAX_UNREAD_STREAM_COUNT = 4 * Http2Transport.MAX_CALLS_PER_CONNECTION;

  private final Http2Transport transport;

  public EndedStreamCloser(Http2Transport transport) {
    this.transport = transport;
  }

  @Override
  public Attributes transportReady(Attributes attributes) {
    Channel channel = transport.findChannel(attributes);
    if (channel != null) {
      ChannelHandlerContext context = channel.pipeline().context(Http2ConnectionHandler.class);
      Http2ConnectionHandler handler = (Http2ConnectionHandler) context.handler();
      handler
          .connection()
          .addListener(
              new Http2ConnectionAdapter() {
                @Override
                public void onStreamActive(Http2Stream stream) {
                  if (handler.connection().numActiveStreams() > MAX_UNREAD_STREAM_COUNT
                      && !channel.isWritable()) {
                    var _ = context.close(); // Unlike that of the channel, it awaits no stream.
                  }
                }

                @Override
                public void onStreamHalfClosed(Http2Stream stream) {
                  if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
                    // The flow controller, which is writing the trailers, is not reentrant.
                    context.executor().execute(() -> resetStream(context, handler, stream));
                  }
                }
              });
    }
    return attributes;
  }

  private static void resetStream(
      ChannelHandlerContext context, Http2ConnectionHandler handler, Http2Stream stream) {
    if (stream.state() != Http2Stream.State.CLOSED) {
      var _ =
          handler.resetStream(
              context, stream.id(), Http2Error.NO_ERROR.code(), context.newPromise());
      context.channel().flush();
    }
  }
}
