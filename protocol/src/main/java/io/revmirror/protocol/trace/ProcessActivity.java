package io.revmirror.protocol.trace;

/**
 * What a JVM did besides running its program, since its start or during an interval.
 *
 * @param compilationMillis the time of the compilations that ended, on all compiler threads
 * @param pageFaultCount minor and major faults of all threads
 */
public record ProcessActivity(
    long collectorPauseMillis, long compilationMillis, long pageFaultCount) {
  public static final ProcessActivity NONE = new ProcessActivity(0, 0, 0);

  /** Returns the activity since {@code earlier}. */
  public ProcessActivity minus(ProcessActivity earlier) {
    return new ProcessActivity(
        collectorPauseMillis - earlier.collectorPauseMillis,
        compilationMillis - earlier.compilationMillis,
        pageFaultCount - earlier.pageFaultCount);
  }
}
