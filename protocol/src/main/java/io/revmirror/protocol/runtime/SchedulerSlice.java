package io.revmirror.protocol.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Requests a short time slice from the Linux scheduler. From Linux 6.12, such a thread can preempt
 * one with the default slice when it wakes, instead of waiting milliseconds for that slice to end.
 * Its share of the CPU is unchanged, so no privilege is needed. Older kernels ignore the request.
 * See journal/scheduler-slice.md.
 */
final class SchedulerSlice {
  static final long SHORT_SLICE_NANOS = 200_000;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;
  private static final long CURRENT_THREAD = 0;

  private SchedulerSlice() {}

  /** Shortens the slice of the calling thread, but not of the threads that it starts. */
  static void requestShortSlice() {
    switch (System.getProperty("os.name") + "/" + System.getProperty("os.arch")) {
      case "Linux/amd64" -> updateAttributes(/* getCallNumber= */ 315, /* setCallNumber= */ 314);
      case "Linux/aarch64" -> updateAttributes(/* getCallNumber= */ 275, /* setCallNumber= */ 274);
      default -> {}
    }
  }

  /** Leaves a thread unchanged if the operator gave it another policy or a higher priority. */
  private static void updateAttributes(long getCallNumber, long setCallNumber) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (SystemCall.invokeCall(getCallNumber, attributes, ATTRIBUTES_BYTES) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER
          && attributes.get(JAVA_INT, NICE_OFFSET) >= 0) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
        SystemCall.invokeCall(setCallNumber, attributes, 0);
      }
    }
  }

  /** glibc has no wrappers for {@code sched_getattr} and {@code sched_setattr} before 2.41. */
  private static final class SystemCall {
    private static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));

    static long invokeCall(long callNumber, MemorySegment attributes, long sizeOrFlags) {
      try {
        return (long) SYSCALL.invokeExact(callNumber, CURRENT_THREAD, attributes, sizeOrFlags, 0L);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot make system call " + callNumber, e);
      }
    }
  }
}
