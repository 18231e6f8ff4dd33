package io.revmirror.engine.compress;

/**
 * When symbol tables are trained, and values coded.
 *
 * @param sampleBytes the size of a training sample, and the unit of all intervals of a {@link
 *     KeyGroup}; 0 if nothing is trained
 */
public record CompressionPolicy(int sampleBytes) {
  public static final CompressionPolicy NONE = new CompressionPolicy(0);
  public static final CompressionPolicy DEFAULT = new CompressionPolicy(256 << 10);

  /** Returns the bytes of updated values in one tick of 50 ms above which coding is deferred. */
  public long getMaxUpdatedBytesPerTick() {
    return 2L * sampleBytes;
  }

  /** Returns the bound on the values whose coding is deferred. */
  public long getMaxDeferredBytes() {
    return 1024L * sampleBytes;
  }
}
