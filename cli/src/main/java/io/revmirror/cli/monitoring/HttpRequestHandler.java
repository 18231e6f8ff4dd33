package io.revmirror.cli.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.Identity;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the first request of a connection and closes it, so a client can queue no further work.
 */
final class HttpRequestHandler extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpRequestHandler.class);
  private static final int REPLY_TIMEOUT_SECONDS = 10;
  private static final int CONNECTION_TIMEOUT_SECONDS = 20;

  /** Without TLS, any other host name could be a web page that has rebound its name to loopback. */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  private final MonitoringRoutes routes;
  private boolean hasRequest;

  HttpRequestHandler(MonitoringRoutes routes) {
    this.routes = routes;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable closeConnection =
        () -> {
          var _ = context.close();
        };
    Future<?> timeout =
        context.executor().schedule(closeConnection, CONNECTION_TIMEOUT_SECONDS, SECONDS);
    var _ = context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (hasRequest || !(message instanceof HttpRequest request)) {
      return;
    }
    hasRequest = true;
    SslHandler tls = context.pipeline().get(SslHandler.class);
    if (!request.decoderResult().isSuccess()) {
      sendReply(
          context,
          HttpReply.ofText(HttpResponseStatus.BAD_REQUEST, "malformed or oversized request"));
    } else if (!request.method().equals(HttpMethod.GET)
        && !request.method().equals(HttpMethod.HEAD)) {
      sendReply(
          context,
          HttpReply.ofText(
              HttpResponseStatus.METHOD_NOT_ALLOWED, "only GET and HEAD are supported"));
    } else if (tls == null
        && !LOOPBACK_HOST
            .matcher(request.headers().get(HttpHeaderNames.HOST, "localhost"))
            .matches()) {
      sendReply(
          context,
          HttpReply.ofText(
              HttpResponseStatus.FORBIDDEN,
              "without TLS, the Host header must be localhost or a loopback address"));
    } else {
      Identity identity = tls == null ? Identity.LOOPBACK : findIdentity(tls);
      DiskTasks.handleResult(
          routes.handleRequest(request.uri(), identity).orTimeout(REPLY_TIMEOUT_SECONDS, SECONDS),
          context.executor(),
          reply -> sendReply(context, reply),
          failure ->
              sendReply(
                  context,
                  HttpReply.ofText(
                      HttpResponseStatus.SERVICE_UNAVAILABLE,
                      identity == null ? "unavailable" : failure.toString())));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  /** Returns null unless the client presented a certificate with a valid identity. */
  private static @Nullable Identity findIdentity(SslHandler tls) {
    try {
      return CertificateIdentity.fromSession(tls.engine().getSession());
    } catch (SSLPeerUnverifiedException e) {
      return null;
    }
  }

  private static void sendReply(ChannelHandlerContext context, HttpReply reply) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, reply.status(), Unpooled.copiedBuffer(reply.body(), UTF_8));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType() + "; charset=utf-8")
        .set(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.ALLOW, "GET, HEAD")
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff");
    var _ = context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
