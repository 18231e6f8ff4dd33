package io.revmirror.protocol.runtime;

import io.netty.util.internal.PlatformDependent;
import io.revmirror.protocol.wire.FrameCodec;

/**
 * Divides the heap and the direct memory of a process among everything that grows with load. Each
 * part has a share, and a maximum beyond which more memory gains nothing. See
 * journal/bug-budgets-exceed-heap.md.
 */
public record MemoryLimits(long heapBytes, long directBytes) {
  public static final MemoryLimits OF_PROCESS =
      new MemoryLimits(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory());

  /** The smallest heap that the launcher gives a node. The parts may exceed a smaller one. */
  static final long MIN_NODE_HEAP_BYTES = 512L << 20;

  /** What an idle node holds, the buffers of a fixed size, and room for the collector. */
  static final long UNBUDGETED_BYTES = 80L << 20;

  /** From this size on, G1 may give an array whole regions, which up to doubles its footprint. */
  private static final int MIN_HUMONGOUS_BYTES = 512 << 10;

  private static final int HUMONGOUS_FACTOR = 2;
  private static final int MAX_SMALL_REQUEST_BYTES = 16 << 10;

  /** That of a heap of 4 GiB. A larger heap has room to spare. */
  private static final int MAX_REGION_BYTES = 2 << 20;

  /**
   * Returns the heap that a message of {@code length} bytes may take while it exists as arrays of
   * unknown lengths.
   */
  public static long getMessageFootprint(long length) {
    return length < MIN_HUMONGOUS_BYTES ? length : HUMONGOUS_FACTOR * length;
  }

  /** Returns the heap that a write of another protocol takes, as it is both encoded and parsed. */
  public static long getForwardedFootprint(long length) {
    return length <= MAX_SMALL_REQUEST_BYTES ? length : 2 * getMessageFootprint(length);
  }

  /** Returns the heap that an array of {@code length} bytes may take. */
  public static long getFootprint(long length) {
    return Math.min(getMessageFootprint(length), length + MAX_REGION_BYTES);
  }

  /**
   * Returns the limit on the footprint of requests, responses and watchers.
   *
   * @param tableBytes the size of the lease and session tables. Every node must hold those whatever
   *     its heap, so they take precedence.
   */
  public long getRequestBytes(long tableBytes) {
    long maxBytes = getShare(4, 16, 256);
    return Math.clamp(getTableAndRequestBytes() - tableBytes, maxBytes / 4, maxBytes);
  }

  /** Returns the limit on the direct memory of the frames that a listener is receiving. */
  public int getIncompleteFrameBytes() {
    return (int) Math.clamp(directBytes / 4, FrameCodec.MAX_BODY_BYTES, 256L << 20);
  }

  /** Returns the limit on the length of the log entries in memory. */
  public long getLogCacheBytes() {
    return getShare(32, 8, 64);
  }

  /** Returns the limit on the length of the batches in each of the two caches for subscribers. */
  public long getBatchCacheBytes() {
    return getShare(64, 4, 16);
  }

  public long getConflictWindowBytes() {
    return getShare(16, 4, 128);
  }

  public long getCompiledSchemaBytes() {
    return heapBytes / 16;
  }

  /** Returns the limit on the direct memory that the clients of a listener have yet to read. */
  public long getBacklogBytes() {
    return Math.clamp(directBytes / 4, OutboundQueue.MAX_UNSENT_BYTES, 512L << 20);
  }

  /** Returns the footprint of all parts on the heap, other than the tables and the requests. */
  long sumOtherParts() {
    return UNBUDGETED_BYTES
        + getFootprint(FrameCodec.MAX_BODY_BYTES)
        + HUMONGOUS_FACTOR * (getLogCacheBytes() + 2 * getBatchCacheBytes())
        + getConflictWindowBytes()
        + getCompiledSchemaBytes();
  }

  private long getTableAndRequestBytes() {
    return heapBytes - sumOtherParts();
  }

  private long getShare(int divisor, long minMebibytes, long maxMebibytes) {
    return Math.clamp(heapBytes / divisor, minMebibytes << 20, maxMebibytes << 20);
  }
}
