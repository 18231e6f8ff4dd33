package io.revmirror.protocol.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.wire.Frame;
import io.revmirror.protocol.wire.FrameCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  /** Small enough for Netty to pool. */
  private static final int PIECE_BYTES = 128 << 10;

  /** A budgeted body, which is outside the heap until it is complete. */
  private final List<ByteBuf> pieces = new ArrayList<>();

  private @Nullable Semaphore budget;
  private int maxBodyBytes;
  private int prefixOffset;
  private int bodyBytes;
  private byte @Nullable [] body;
  private int bodyOffset;
  private @Nullable Semaphore chargedBudget;

  /**
   * {@code budget} has one permit for each byte that incomplete frames may still take, or is null
   * if they have no limit.
   */
  FrameAssembler(int maxFirstBodyBytes, @Nullable Semaphore budget) {
    this.maxBodyBytes = maxFirstBodyBytes;
    this.budget = budget;
  }

  /**
   * Consumes {@code input} up to the end of a frame. Returns null once it has consumed all of it,
   * or if it {@link #isWaitingForBudget}.
   */
  @Nullable Frame readFrame(ByteBuf input, WireVersion version) throws IOException {
    if (!hasPartialBody() && !(readPrefix(input) && tryBeginBody(input.readableBytes()))) {
      return null;
    }
    int length = Math.min(input.readableBytes(), bodyBytes - bodyOffset);
    if (body == null) {
      appendToPieces(input, length);
    } else {
      input.readBytes(body, bodyOffset, length);
    }
    bodyOffset += length;
    if (bodyOffset < bodyBytes) {
      return null;
    }
    ByteReader reader = new ByteReader(body == null ? joinPieces() : body, 0, bodyBytes);
    discardFrame();
    maxBodyBytes = FrameCodec.MAX_BODY_BYTES;
    return FrameCodec.readBody(reader, version);
  }

  boolean hasPartialBody() {
    return body != null || chargedBudget != null;
  }

  boolean isWaitingForBudget() {
    return !hasPartialBody() && prefixOffset == FrameCodec.PREFIX_BYTES;
  }

  /** Exempts later frames from the budget. */
  void removeBudget() {
    budget = null;
  }

  /** Forgets the current frame and returns its bytes to the budget. */
  void discardFrame() {
    if (chargedBudget != null) {
      pieces.forEach(ByteBuf::release);
      pieces.clear();
      chargedBudget.release(bodyBytes);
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

  private boolean tryBeginBody(int availableBytes) throws IOException {
    if (bodyBytes < 0 || bodyBytes > maxBodyBytes) {
      throw new MalformedDataException(
          "frame length %d is outside 0..%d; check that both sides have the same TLS setting"
              .formatted(bodyBytes, maxBodyBytes));
    }
    if (bodyBytes <= Math.min(availableBytes, SHARED_BODY_BYTES)) {
      body = SHARED_BODY.get();
    } else if (budget == null || bodyBytes <= MAX_UNBUDGETED_BYTES) {
      body = new byte[bodyBytes];
    } else if (budget.tryAcquire(bodyBytes)) {
      chargedBudget = budget;
    }
    return hasPartialBody();
  }

  private void appendToPieces(ByteBuf input, int length) {
    int copiedBytes = 0;
    while (copiedBytes < length) {
      if (pieces.isEmpty() || !pieces.getLast().isWritable()) {
        int capacity = Math.min(PIECE_BYTES, bodyBytes - bodyOffset - copiedBytes);
        pieces.add(ByteBufAllocator.DEFAULT.directBuffer(capacity, capacity));
      }
      int count = Math.min(length - copiedBytes, pieces.getLast().writableBytes());
      pieces.getLast().writeBytes(input, count);
      copiedBytes += count;
    }
  }

  private byte[] joinPieces() {
    byte[] joined = bodyBytes <= SHARED_BODY_BYTES ? SHARED_BODY.get() : new byte[bodyBytes];
    int offset = 0;
    for (ByteBuf piece : pieces) {
      piece.getBytes(0, joined, offset, piece.writerIndex());
      offset += piece.writerIndex();
    }
    return joined;
  }
}
