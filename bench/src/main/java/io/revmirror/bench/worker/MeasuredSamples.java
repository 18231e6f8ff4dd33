package io.revmirror.bench.worker;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;

/**
 * Collects samples during a whole phase, and drops those of the warm-up afterward. A load loop must
 * not test {@link Phase#isMeasured} itself: the compiler prunes a branch that the warm-up never
 * takes, so all workers would deoptimize together when measurement starts. Not thread-safe.
 */
public final class MeasuredSamples {
  /** A list of the default capacity first grows by a branch that only a new phase takes. */
  public static final int INITIAL_CAPACITY = 16;

  private final Phase phase;
  private final LongArrayList offsetsNanos = new LongArrayList(INITIAL_CAPACITY);
  private final LongArrayList values = new LongArrayList(INITIAL_CAPACITY);

  public MeasuredSamples(Phase phase) {
    this.phase = phase;
  }

  public void addSample(long offsetNanos, long value) {
    offsetsNanos.add(offsetNanos);
    values.add(value);
  }

  /** Returns the values whose offsets lie in the measured part. */
  public long[] toArray() {
    return IntStream.range(0, values.size())
        .filter(index -> phase.isMeasured(offsetsNanos.getLong(index)))
        .mapToLong(values::getLong)
        .toArray();
  }
}
