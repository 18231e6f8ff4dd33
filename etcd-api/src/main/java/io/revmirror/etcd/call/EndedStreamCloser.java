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
 */
public final class EndedStreamCloser extends ServerTransportFilter {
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
