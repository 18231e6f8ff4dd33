package io.revmirror.engine.compress;

/**
 * When symbol tables are trained, and values coded.
 *
 * @param sampleBytes the size of a training sample, and the unit of all intervals of a {@link
 *     KeyGroup}; 0 if nothing is trained
 * @param maxDeferredBytes bounds the updated values that are stored as they are, to be coded later
 */
public record CompressionPolicy(int sampleBytes, long maxDeferredBytes) {
  public static final CompressionPolicy NONE = new CompressionPolicy(0, 0);
  public static final CompressionPolicy DEFAULT = new CompressionPolicy(256 << 10, 64 << 20);
}
