package io.revmirror.etcd.kv;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.validation.CommitException;
import java.util.ArrayList;
import java.util.List;

/**
 * The native buffers that hold the rows of one response, and the limit on those rows. On the heap,
 * every collection would copy them (journal/etcd-ranges.md). One thread uses it at a time.
 */
final class ResponseMemory implements AutoCloseable {
  private final long maxBytes;
  private final List<ByteBuf> buffers = new ArrayList<>();
  private long chargedBytes;

  ResponseMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns a buffer that grows without copying. */
  ByteBuf allocateBuffer() {
    buffers.add(ByteBufAllocator.DEFAULT.compositeDirectBuffer(Integer.MAX_VALUE));
    return buffers.getLast();
  }

  /** Releases the buffer that was allocated before the latest one. */
  void releasePreviousBuffer() {
    buffers.remove(buffers.size() - 2).release();
  }

  void chargeBytes(long byteCount) {
    requireRoom(byteCount);
    chargedBytes += byteCount;
  }

  void requireRoom(long byteCount) {
    if (chargedBytes + byteCount > maxBytes) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "the rows of the response exceed "
              + maxBytes
              + " bytes; read the range in pages with a limit");
    }
  }

  /** Releases all buffers and charges. The instance can be used again. */
  @Override
  public void close() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    chargedBytes = 0;
  }
}
