package io.revmirror.engine.compress;

/**
 * When symbol tables are trained, and values coded.
 *
 * @param sampleBytes the size of a training sample, and the unit of all intervals of a {@link
 *     KeyGroup}; 0 if nothing is trained
 * @param minDataBytes the size of all keys and values from which an engine starts to compress
 */
public record CompressionPolicy(int sampleBytes, long minDataBytes) {
  public static final CompressionPolicy NONE = new CompressionPolicy(0);
  public static final CompressionPolicy ALWAYS = new CompressionPolicy(256 << 10);

  /**
   * Decoding slows every read, which the memory of a smaller data set does not justify. See
   * journal/value-compression.md.
   */
  public static final CompressionPolicy DEFAULT =
      new CompressionPolicy(ALWAYS.sampleBytes, 256 << 20);

  /** Creates a policy for data of any size. */
  public CompressionPolicy(int sampleBytes) {
    this(sampleBytes, 0);
  }

  /** Returns whether {@code updatedBytes} of values in a tick of 50 ms leave no time for coding. */
  public boolean isUpdateRateHigh(long updatedBytes) {
    return updatedBytes > 2L * sampleBytes;
  }

  /** Returns the bound on the values that await coding. Beyond it, updates are coded at once. */
  public long getMaxDeferredBytes() {
    return 1024L * sampleBytes;
  }

  /** Returns the values that are left uncoded at {@code updatedBytes} in a tick, as hot rows. */
  public long getRetainedUncodedBytes(long updatedBytes) {
    return updatedBytes <= sampleBytes / 32 ? 0 : getMaxDeferredBytes() / 4;
  }
}
