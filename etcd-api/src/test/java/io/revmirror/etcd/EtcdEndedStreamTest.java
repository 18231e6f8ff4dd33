package io.revmirror.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.revmirror.protocol.Endpoint;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A raw HTTP/2 client that never ends its requests. */
class EtcdEndedStreamTest {
  private static final int STREAM_ID = 1;
  private static final int TIMEOUT_MILLIS = 30_000;

  private record Frame(int type, Http2Flags flags, ByteBuf payload) {}

  /** The budget refuses the first method, and the second is not implemented. */
  @ParameterizedTest
  @ValueSource(strings = {"Watch/Watch", "Maintenance/Snapshot"})
  void refusedStreamIsResetAfterItsTrailers(String method, @TempDir Path directory)
      throws Exception {
    try (EtcdCluster cluster = new EtcdCluster(directory, 1);
        Socket socket =
            new Socket(
                InetAddress.ofLiteral("127.0.0.1"), Endpoint.parse(cluster.getAddress(1)).port())) {
      cluster
          .getStore()
          .getNode(1)
          .getService()
          .join()
          .getMemoryBudget()
          .addBytes(Long.MAX_VALUE, 256 << 20);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      writePreface(socket);
      writeHeaders(socket, STREAM_ID, method);
      writeFrame(
          socket,
          Http2FrameTypes.DATA,
          STREAM_ID,
          Unpooled.buffer().writeByte(0).writeInt(100_000));
      for (int index = 0; index < 3; index++) {
        writeFrame(socket, Http2FrameTypes.DATA, STREAM_ID, Unpooled.buffer().writeZero(16_000));
      }

      Frame frame = readStreamFrame(socket);
      while (!frame.flags().endOfStream()) {
        assertThat(frame.type()).isNotEqualTo(Http2FrameTypes.RST_STREAM);
        frame = readStreamFrame(socket);
      }
      assertThat(frame.type()).isEqualTo(Http2FrameTypes.HEADERS);
      Frame reset = readStreamFrame(socket);
      assertThat(reset.type()).isEqualTo(Http2FrameTypes.RST_STREAM);
      assertThat(reset.payload().readUnsignedInt()).isEqualTo(Http2Error.NO_ERROR.code());
    }
  }

  @Test
  void clientThatOpensStreamsWithoutReadingIsDisconnected(@TempDir Path directory)
      throws IOException {
    try (EtcdCluster cluster = new EtcdCluster(directory, 1);
        Socket socket =
            new Socket(
                InetAddress.ofLiteral("127.0.0.1"), Endpoint.parse(cluster.getAddress(1)).port())) {
      writePreface(socket);

      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int streamId = 1; streamId < 2_000_000; streamId += 2) {
                  writeHeaders(socket, streamId, "KV/Put");
                }
              });
    }
  }

  private static void writePreface(Socket socket) throws IOException {
    socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    writeFrame(socket, Http2FrameTypes.SETTINGS, 0, Unpooled.EMPTY_BUFFER);
  }

  private static void writeHeaders(Socket socket, int streamId, String method)
      throws IOException, Http2Exception {
    ByteBuf headers = Unpooled.buffer();
    new DefaultHttp2HeadersEncoder()
        .encodeHeaders(
            streamId,
            new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("localhost")
                .path("/etcdserverpb." + method)
                .add("content-type", "application/grpc")
                .add("te", "trailers"),
            headers);
    writeFrame(socket, Http2FrameTypes.HEADERS, streamId, headers);
  }

  private static void writeFrame(Socket socket, byte type, int streamId, ByteBuf payload)
      throws IOException {
    ByteBuf frame = Unpooled.buffer();
    Http2CodecUtil.writeFrameHeader(
        frame,
        payload.readableBytes(),
        type,
        new Http2Flags().endOfHeaders(type == Http2FrameTypes.HEADERS),
        streamId);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frame.writeBytes(payload)));
  }

  /** Skips the frames of the connection and of flow control. */
  private static Frame readStreamFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = input.readInt();
      Http2Flags flags = new Http2Flags(input.readByte());
      int streamId = input.readInt();
      Frame frame =
          new Frame(
              lengthAndType & 0xff,
              flags,
              Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> 8)));
      if (streamId == STREAM_ID && frame.type() != Http2FrameTypes.WINDOW_UPDATE) {
        return frame;
      }
    }
  }
}
