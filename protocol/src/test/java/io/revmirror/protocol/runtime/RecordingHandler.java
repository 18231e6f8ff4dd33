package io.revmirror.protocol.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.wire.Frame;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Records the events of one connection. */
class RecordingHandler implements ConnectionHandler {
  static final long TIMEOUT_SECONDS = 60;

  final CompletableFuture<Connection> opened = new CompletableFuture<>();
  final CompletableFuture<Optional<Throwable>> closed = new CompletableFuture<>();
  final CompletableFuture<Void> writable = new CompletableFuture<>();
  final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();

  static <T> T awaitResult(CompletableFuture<T> future) {
    return future.orTimeout(TIMEOUT_SECONDS, SECONDS).join();
  }

  Frame takeFrame() throws InterruptedException {
    return requireNonNull(frames.poll(TIMEOUT_SECONDS, SECONDS), "no frame arrived");
  }

  @Override
  public void onOpen(Connection connection) {
    opened.complete(connection);
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message) {
    assertThat(connection.getEventLoop().isInEventLoop()).isTrue();
    assertThat(opened).isDone();
    frames.add(new Frame(requestId, message));
  }

  @Override
  public void onWritable(Connection connection) {
    writable.complete(null);
  }

  @Override
  public void onClose(Connection connection, Throwable cause) {
    closed.complete(Optional.ofNullable(cause));
  }
}
