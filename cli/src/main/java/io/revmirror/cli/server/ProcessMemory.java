package io.revmirror.cli.server;

import static java.util.Objects.requireNonNullElse;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The memory limits of this process.
 *
 * @param machineBytes the physical memory, or the lowest limit of an enclosing control group
 * @param limitsText the content of {@code /proc/self/limits}
 * @param statusText the content of {@code /proc/self/status}
 */
record ProcessMemory(
    long machineBytes,
    long maxHeapBytes,
    long committedHeapBytes,
    String limitsText,
    String statusText) {
  /** Classes, compiled code, thread stacks, the collector's tables and socket buffers. */
  private static final long JVM_OVERHEAD_BYTES = 320L << 20;

  static ProcessMemory readCurrent() throws IOException {
    return new ProcessMemory(
        Math.min(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
            ControlGroups.readMemoryLimit(Path.of("/"))),
        Runtime.getRuntime().maxMemory(),
        Runtime.getRuntime().totalMemory(),
        Files.readString(Path.of("/proc/self/limits")),
        Files.readString(Path.of("/proc/self/status")));
  }

  /**
   * Returns what an engine that holds {@code reservedBytes} can hold in all. It may be negative.
   */
  long computeOffHeapCapacity(int sharingNodeCount, long reservedBytes) {
    long capacityBytes = machineBytes / sharingNodeCount - maxHeapBytes;
    Long addressSpaceLimit = findNumber(limitsText, "Max address space");
    if (addressSpaceLimit != null) {
      // The address space already includes the whole heap.
      capacityBytes =
          Math.min(capacityBytes, reservedBytes + addressSpaceLimit - getStatusBytes("VmSize:"));
    }
    Long dataLimit = findNumber(limitsText, "Max data size");
    if (dataLimit != null) {
      // Only the launcher sizes the heap by this limit; the JVM itself ignores it.
      long heapGrowthBytes =
          Math.max(0, Math.min(maxHeapBytes, dataLimit / 4) - committedHeapBytes);
      capacityBytes =
          Math.min(
              capacityBytes,
              reservedBytes + dataLimit - getStatusBytes("VmData:") - heapGrowthBytes);
    }
    return capacityBytes - JVM_OVERHEAD_BYTES;
  }

  private long getStatusBytes(String label) {
    return 1024 * requireNonNullElse(findNumber(statusText, label), 0L);
  }

  /** Returns the number after {@code label}, or null if there is none, as for "unlimited". */
  private static @Nullable Long findNumber(String text, String label) {
    Matcher matcher = Pattern.compile(label + "\\s+(\\d{1,18})\\s").matcher(text);
    return matcher.find() ? Long.valueOf(matcher.group(1)) : null;
  }
}
