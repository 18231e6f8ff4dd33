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

  /** Returns whether {@code updatedBytes} of values in a tick of 50 ms leave no time for coding. */
  public boolean isUpdateRateHigh(long updatedBytes) {
    return updatedBytes > 2L * sampleBytes;
  }

  /** Returns the bound on the values that await coding, at {@code updatedBytes} in a tick. */
  public long getMaxDeferredBytes(long updatedBytes) {
    if (updatedBytes <= sampleBytes / 32) {
      return 0;
    }
    return (isUpdateRateHigh(updatedBytes) ? 1024L : 256L) * sampleBytes;
  }
}
