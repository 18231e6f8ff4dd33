package io.revmirror.protocol.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.wire.FrameCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoded frames of one connection that await a flush, and the count of bytes that the socket
 * has yet to accept. Any thread appends, and encodes outside the lock; the event loop drains.
 */
final class OutboundQueue {
  static final long MAX_UNSENT_BYTES = 3L * FrameCodec.MAX_BODY_BYTES;

  private static final long HIGH_WATERMARK_BYTES = 1 << 20;
  private static final long LOW_WATERMARK_BYTES = HIGH_WATERMARK_BYTES / 2;
  private static final int MIN_BUFFER_BYTES = 2 << 10;

  /** Small enough for Netty to pool. Freeing an unpooled direct buffer is slow. */
  private static final int MAX_BUFFER_BYTES = 128 << 10;

  private static final int MAX_RETAINED_ENCODER_BYTES = 8 << 20;
  private static final FastThreadLocal<ByteWriter> ENCODER =
      new FastThreadLocal<>() {
        @Override
        protected ByteWriter initialValue() {
          return new ByteWriter(MIN_BUFFER_BYTES);
        }
      };

  private List<ByteBuf> buffers = new ArrayList<>();

  private long unsentBytes;
  private boolean isFlushScheduled;
  private boolean hasDrained;
  private boolean closed;
  private volatile boolean writable = true;
  private volatile WireVersion wireVersion = WireVersion.CURRENT;

  /** What the caller of {@link #appendFrame} must do next. */
  enum AppendResult {
    NOTHING,
    SCHEDULE_FLUSH,
    SCHEDULE_LAZY_FLUSH,
    CLOSE_CONNECTION
  }

  AppendResult appendFrame(long requestId, Message message, boolean isLazy) {
    // Application threads may be virtual and numerous, so only our own threads keep a buffer.
    boolean isOwnThread = Thread.currentThread() instanceof FastThreadLocalThread;
    ByteWriter writer = isOwnThread ? ENCODER.get() : new ByteWriter();
    try {
      FrameCodec.writeFrame(writer, requestId, message, wireVersion);
      return appendBytes(writer.getBuffer(), writer.getSize(), isLazy);
    } finally {
      writer.truncateTo(0);
      if (isOwnThread && writer.getBuffer().length > MAX_RETAINED_ENCODER_BYTES) {
        ENCODER.remove();
      }
    }
  }

  /** Transfers the ownership of all queued buffers to the caller. */
  synchronized List<ByteBuf> drainBuffers() {
    isFlushScheduled = false;
    hasDrained = true;
    List<ByteBuf> drained = buffers;
    buffers = new ArrayList<>();
    return drained;
  }

  void discardBuffers() {
    drainBuffers().forEach(ByteBuf::release);
  }

  synchronized long getUnsentBytes() {
    return unsentBytes;
  }

  /** Records bytes that the socket accepted, and returns whether that made the queue writable. */
  synchronized boolean recordSentBytes(int byteCount) {
    unsentBytes -= byteCount;

    if (writable || closed || unsentBytes > LOW_WATERMARK_BYTES) {
      return false;
    }
    writable = true;
    return true;
  }

  void setWireVersion(WireVersion version) {
    wireVersion = version;
  }

  WireVersion getWireVersion() {
    return wireVersion;
  }

  boolean isWritable() {
    return writable;
  }

  /** Discards all later frames. The queued ones can still be drained. */
  synchronized void close() {
    closed = true;
    writable = false;
  }

  private synchronized AppendResult appendBytes(byte[] source, int length, boolean isLazy) {
    if (closed) {
      return AppendResult.NOTHING;
    }
    if (unsentBytes + length > MAX_UNSENT_BYTES) {
      close();
      return AppendResult.CLOSE_CONNECTION;
    }
    boolean wasEmpty = buffers.isEmpty();
    try {
      copyBytes(source, length);
    } catch (OutOfMemoryError e) {
      // Part of the frame may be queued, so no other frame may follow it.
      close();
      return AppendResult.CLOSE_CONNECTION;
    }
    unsentBytes += length;
    if (unsentBytes > HIGH_WATERMARK_BYTES) {
      writable = false;
    }
    if (isLazy && writable) {
      return wasEmpty ? AppendResult.SCHEDULE_LAZY_FLUSH : AppendResult.NOTHING;
    }
    boolean wasScheduled = isFlushScheduled;
    isFlushScheduled = true;
    return wasScheduled ? AppendResult.NOTHING : AppendResult.SCHEDULE_FLUSH;
  }

  private void copyBytes(byte[] source, int length) {
    int offset = 0;
    while (offset < length) {
      if (buffers.isEmpty() || buffers.getLast().maxWritableBytes() == 0) {
        int capacity = Math.clamp((long) length - offset, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
        // Nothing releases the buffers of a connection whose loop stops while it dials.
        buffers.add(
            hasDrained
                ? ByteBufAllocator.DEFAULT.directBuffer(capacity, MAX_BUFFER_BYTES)
                : Unpooled.buffer(capacity, MAX_BUFFER_BYTES));
      }
      int count = Math.min(length - offset, buffers.getLast().maxWritableBytes());
      buffers.getLast().writeBytes(source, offset, count);
      offset += count;
    }
  }
}
