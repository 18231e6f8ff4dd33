package io.revmirror.server.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the segments of one {@link ChangeRing}. Not thread-safe.
 *
 * <p>A segment outlives many collections. The collector would copy a small one to memory that the
 * process has never touched, and the page faults would lengthen each pause by 6 to 25 ms. A large
 * ring therefore has segments that fill whole regions of G1, which are never copied, and a
 * background thread allocates each one in advance. See journal/job-stalls.md.
 *
 * <p>All segments are equal and nothing waits for that thread, so it cannot affect a deterministic
 * simulation.
 */
final class SegmentAllocator {
  private static final int SMALL_STRIDE_BYTES = 64 << 10;

  /** The region size of a heap of 4 GiB, and a multiple of that of each smaller heap. */
  private static final int LARGE_STRIDE_BYTES = 2 << 20;

  /** Keeps an array with its header within the stride. */
  private static final int ARRAY_HEADER_BYTES = 64;

  /** A ring evicts a whole segment at a time. */
  private static final int MIN_LARGE_SEGMENT_COUNT = 16;

  private static final Executor EXECUTOR =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("revmirror-segments").daemon().factory());

  private final int strideBytes;
  private final int segmentBytes;
  private @Nullable Future<ByteBuffer> spareSegment;

  SegmentAllocator(long ringBytes) {
    boolean isLarge = ringBytes >= MIN_LARGE_SEGMENT_COUNT * LARGE_STRIDE_BYTES;
    strideBytes = isLarge ? LARGE_STRIDE_BYTES : SMALL_STRIDE_BYTES;
    segmentBytes = isLarge ? LARGE_STRIDE_BYTES - ARRAY_HEADER_BYTES : SMALL_STRIDE_BYTES;
  }

  /** Returns the power of two that is at least {@link #getSegmentBytes}. */
  int getStrideBytes() {
    return strideBytes;
  }

  int getSegmentBytes() {
    return segmentBytes;
  }

  /** Starts to allocate the result of the next {@link #takeSegment}, if segments are large. */
  void prepareSegment() {
    if (spareSegment == null && strideBytes == LARGE_STRIDE_BYTES) {
      spareSegment =
          CompletableFuture.supplyAsync(() -> ByteBuffer.allocate(segmentBytes), EXECUTOR);
    }
  }

  /** Returns the spare segment if it is ready, and otherwise allocates one. */
  ByteBuffer takeSegment() {
    Future<ByteBuffer> spare = spareSegment;
    spareSegment = null;
    return spare != null && spare.state() == Future.State.SUCCESS
        ? spare.resultNow()
        : ByteBuffer.allocate(segmentBytes);
  }
}
