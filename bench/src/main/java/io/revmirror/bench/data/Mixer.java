package io.revmirror.bench.data;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** Derives independent pseudo-random values from a seed, without state. */
public final class Mixer {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private Mixer() {}

  /** Returns a uniformly distributed function of {@code seed} and {@code value}. */
  public static long deriveSeed(long seed, long value) {
    return HASHER.hashLongLongToLong(seed, value);
  }
}
