package io.revmirror.protocol.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * A monotonic clock that advances while the machine is suspended. {@link System#nanoTime()} does
 * not on Linux or macOS, so a mirror that used it would serve stale reads after a resume.
 */
final class BootClock {
  private static final String OS_NAME = System.getProperty("os.name");
  private static final boolean IS_WINDOWS = OS_NAME.startsWith("Windows");

  private BootClock() {}

  static long nanoTime() {
    // On Windows, System.nanoTime() reads the performance counter, which includes sleep.
    return IS_WINDOWS ? System.nanoTime() : PosixClock.nanoTime();
  }

  private static final class PosixClock {
    private static final int LINUX_CLOCK_BOOTTIME = 7;
    private static final int MACOS_CLOCK_MONOTONIC_RAW = 4;
    private static final int CLOCK_ID =
        OS_NAME.startsWith("Mac") ? MACOS_CLOCK_MONOTONIC_RAW : LINUX_CLOCK_BOOTTIME;

    /** A critical call has no thread state transition and can write its result to the heap. */
    private static final MethodHandle CLOCK_GETTIME =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                FunctionDescriptor.of(
                    ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
                Linker.Option.critical(true));

    static long nanoTime() {
      long[] timespec = new long[2];
      int result;
      try {
        result = (int) CLOCK_GETTIME.invokeExact(CLOCK_ID, MemorySegment.ofArray(timespec));
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call clock_gettime", e);
      }
      if (result != 0) {
        throw new IllegalStateException("clock_gettime rejected clock id " + CLOCK_ID);
      }
      return timespec[0] * 1_000_000_000L + timespec[1];
    }
  }
}
