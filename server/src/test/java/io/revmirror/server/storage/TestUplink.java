package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.snapshot.ChunkReply;
import java.util.function.Consumer;

/** The outbound link of one server, shared by its connections. Only chunks take time. */
final class TestUplink {
  private final TestScheduler scheduler;
  private long bytesPerSecond = Long.MAX_VALUE;
  private long busyUntilNanos;

  private boolean corruptsChunks;

  TestUplink(TestScheduler scheduler) {
    this.scheduler = scheduler;
  }

  void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void corruptChunks() {
    corruptsChunks = true;
  }

  void transmitMessage(Message message, EventLoop receiverLoop, Consumer<Message> receiver) {
    int sizeBytes = message instanceof ChunkReply chunk ? chunk.bytes().length : 0;
    Message delivered =
        corruptsChunks && sizeBytes > 0 ? new ChunkReply(new byte[sizeBytes]) : message;

    busyUntilNanos =
        Math.max(busyUntilNanos, scheduler.getNowNanos())
            + SECONDS.toNanos(sizeBytes) / bytesPerSecond;
    receiverLoop.schedule(
        busyUntilNanos - scheduler.getNowNanos(), () -> receiver.accept(delivered));
  }
}
