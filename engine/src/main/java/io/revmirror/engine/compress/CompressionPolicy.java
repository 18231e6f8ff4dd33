package io.revmirror.engine.compress;

/**
 * When symbol tables are trained.
 *
 * @param sampleBytes the size of a training sample, and the unit of all intervals of a {@link
 *     KeyGroup}; 0 if nothing is trained
 */
public record CompressionPolicy(int sampleBytes) {
  public static final CompressionPolicy NONE = new CompressionPolicy(0);
  public static final CompressionPolicy DEFAULT = new CompressionPolicy(256 << 10);
}
