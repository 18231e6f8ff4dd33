package io.revmirror.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Maps large regions. {@code Arena} is unsuitable: it zeroes a region, which makes all of it
 * resident, in small pages, before {@code madvise} can be called. So is {@code malloc}, which keeps
 * freed regions resident.
 */
public final class NativeRegions {
  static final int HUGE_PAGE_BYTES = 2 << 20;

  /** A multiple of the base page size on x86-64 and AArch64. */
  private static final int PAGE_ALIGNMENT_BYTES = 64 << 10;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE = 2;

  /** The other value is that of macOS and the BSDs. */
  private static final int MAP_ANONYMOUS =
      System.getProperty("os.name").equals("Linux") ? 0x20 : 0x1000;

  private static final long MAP_FAILED = -1;

  private static final MethodHandle MMAP =
      linkFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

  private NativeRegions() {}

  /** Returns the address of at least {@code sizeBytes}, in huge pages where the kernel agrees. */
  public static long allocateRegion(long sizeBytes) {
    long mappedBytes = getMappedBytes(sizeBytes);
    if (mappedBytes < HUGE_PAGE_BYTES) {
      return mapRange(mappedBytes);
    }
    long start = mapRange(mappedBytes + HUGE_PAGE_BYTES);
    long address = (start + HUGE_PAGE_BYTES) & -HUGE_PAGE_BYTES;
    unmapRange(start, address);
    unmapRange(address + mappedBytes, start + mappedBytes + HUGE_PAGE_BYTES);
    adviseRange(address, address + mappedBytes, MADV_HUGEPAGE);
    return address;
  }

  /** Faults in the pages of a range without changing them. Does nothing if it is not mapped. */
  static void populatePages(long address, long sizeBytes) {
    adviseRange(address & -PAGE_ALIGNMENT_BYTES, address + sizeBytes, MADV_POPULATE_WRITE);
  }

  /** Returns the whole pages within a range to the operating system. Their content is lost. */
  static void discardPages(long address, long sizeBytes) {
    long start = (address + PAGE_ALIGNMENT_BYTES - 1) & -PAGE_ALIGNMENT_BYTES;
    long end = (address + sizeBytes) & -PAGE_ALIGNMENT_BYTES;
    if (start < end) {
      adviseRange(start, end, MADV_DONTNEED);
    }
  }

  private static void adviseRange(long start, long end, int advice) {
    try {
      MADVISE.invokeExact(start, end - start, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("the call to madvise failed", e);
    }
  }

  /** Frees the result of {@link #allocateRegion} for the same {@code sizeBytes}. */
  public static void freeRegion(long address, long sizeBytes) {
    unmapRange(address, address + getMappedBytes(sizeBytes));
  }

  private static long getMappedBytes(long sizeBytes) {
    long unitBytes = sizeBytes < HUGE_PAGE_BYTES ? PAGE_ALIGNMENT_BYTES : HUGE_PAGE_BYTES;
    return Math.max(1, Math.ceilDiv(sizeBytes, unitBytes)) * unitBytes;
  }

  private static long mapRange(long sizeBytes) {
    long address;
    try {
      address =
          (long)
              MMAP.invokeExact(
                  NativeMemory.NULL,
                  sizeBytes,
                  PROT_READ_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS,
                  -1,
                  0L);
    } catch (Throwable e) {
      throw new IllegalStateException("the call to mmap failed", e);
    }
    if (address == MAP_FAILED) {
      throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes of off-heap memory");
    }
    return address;
  }

  private static void unmapRange(long start, long end) {
    try {
      if (start < end) {
        MUNMAP.invokeExact(start, end - start);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("the call to munmap failed", e);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
