package io.revmirror.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Obtains large uninitialized regions from the C library. {@code Arena} is unsuitable: it zeroes a
 * region, which makes all of it resident, in small pages, before {@code madvise} can be called.
 */
public final class NativeRegions {
  static final int HUGE_PAGE_BYTES = 2 << 20;

  /** A multiple of the base page size on x86-64 and AArch64. */
  private static final int PAGE_ALIGNMENT_BYTES = 64 << 10;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  private static final MethodHandle ALIGNED_ALLOC =
      linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE =
      linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));

  private NativeRegions() {}

  /** Returns the address of at least {@code sizeBytes}, in huge pages where the kernel agrees. */
  public static long allocateRegion(long sizeBytes) {
    long alignment = sizeBytes < HUGE_PAGE_BYTES ? NativeMemory.CACHE_LINE_BYTES : HUGE_PAGE_BYTES;
    long alignedBytes = Math.max(1, Math.ceilDiv(sizeBytes, alignment)) * alignment;
    long address;
    try {
      address = (long) ALIGNED_ALLOC.invokeExact(alignment, alignedBytes);
      if (address != NativeMemory.NULL && alignment == HUGE_PAGE_BYTES) {
        MADVISE.invokeExact(address, alignedBytes, MADV_HUGEPAGE);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("the call to aligned_alloc or madvise failed", e);
    }
    if (address == NativeMemory.NULL) {
      throw new OutOfMemoryError("cannot allocate " + alignedBytes + " bytes of off-heap memory");
    }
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

  /** Frees a result of {@link #allocateRegion}; does nothing for {@link NativeMemory#NULL}. */
  public static void freeRegion(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException("the call to free failed", e);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
