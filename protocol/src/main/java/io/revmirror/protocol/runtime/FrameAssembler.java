package io.revmirror.protocol.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.wire.Frame;
import io.revmirror.protocol.wire.FrameCodec;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Splits the byte stream of one connection into frames. A length prefix is checked against the
 * frame limit and the budget before its body is allocated. Used by one thread at a time.
 */
final class FrameAssembler {
  /** Smaller frames bypass the budget, so large senders cannot exhaust it for ordinary requests. */
  static final int MAX_UNBUDGETED_BYTES = 16 << 10;

  private static final int SHARED_BODY_BYTES = 64 << 10;

  /** Holds a body that one read delivered whole, only while it is decoded. */
  private static final FastThreadLocal<byte[]> SHARED_BODY =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[SHARED_BODY_BYTES];
        }
      };

  private Semaphore budget;
  private int maxBodyBytes;
  private int prefixOffset;
  private int bodyBytes;
  private byte @Nullable [] body;
  private int bodyOffset;
  private @Nullable Semaphore chargedBudget;

  /** {@code budget} has one permit for each byte that incomplete frames may still take. */
  FrameAssembler(int maxFirstBodyBytes, Semaphore budget) {
    this.maxBodyBytes = maxFirstBodyBytes;
    this.budget = budget;
  }

  /**
   * Consumes {@code input} up to the end of a frame. Returns null once it has consumed all of it,
   * or if it {@link #isWaitingForBudget}.
   */
  @Nullable Frame readFrame(ByteBuf input, WireVersion version) throws IOException {
    if (body == null) {
      if (!readPrefix(input)) {
        return null;
      }
      body = allocateBody(input.readableBytes());
      if (body == null) {
        return null;
      }
    }
    int length = Math.min(input.readableBytes(), bodyBytes - bodyOffset);
    input.readBytes(body, bodyOffset, length);
    bodyOffset += length;
    if (bodyOffset < bodyBytes) {
      return null;
    }
    ByteReader reader = new ByteReader(body, 0, bodyBytes);
    discardFrame();
    maxBodyBytes = FrameCodec.MAX_BODY_BYTES;
    return FrameCodec.readBody(reader, version);
  }

  boolean hasPartialBody() {
    return body != null;
  }

  boolean isWaitingForBudget() {
    return body == null && prefixOffset == FrameCodec.PREFIX_BYTES;
  }

  /** Charges later frames to {@code newBudget}. */
  void setBudget(Semaphore newBudget) {
    budget = newBudget;
  }

  /** Forgets the current frame and returns its bytes to the budget. */
  void discardFrame() {
    if (chargedBudget != null) {
      chargedBudget.release(getChargedBytes());
      chargedBudget = null;
    }
    body = null;
    bodyBytes = 0;
    bodyOffset = 0;
    prefixOffset = 0;
  }

  private boolean readPrefix(ByteBuf input) {
    while (prefixOffset < FrameCodec.PREFIX_BYTES && input.isReadable()) {
      bodyBytes = (bodyBytes << Byte.SIZE) | input.readUnsignedByte();
      prefixOffset++;
    }
    return prefixOffset == FrameCodec.PREFIX_BYTES;
  }

  private int getChargedBytes() {
    return (int) MemoryLimits.getFootprint(bodyBytes);
  }

  private byte @Nullable [] allocateBody(int availableBytes) throws IOException {
    if (bodyBytes < 0 || bodyBytes > maxBodyBytes) {
      throw new MalformedDataException(
          "frame length %d is outside 0..%d; check that both sides have the same TLS setting"
              .formatted(bodyBytes, maxBodyBytes));
    }
    if (bodyBytes <= Math.min(availableBytes, SHARED_BODY_BYTES)) {
      return SHARED_BODY.get();
    }
    if (bodyBytes > MAX_UNBUDGETED_BYTES) {
      if (!budget.tryAcquire(getChargedBytes())) {
        return null;
      }
      chargedBudget = budget;
    }
    return new byte[bodyBytes];
  }
}
