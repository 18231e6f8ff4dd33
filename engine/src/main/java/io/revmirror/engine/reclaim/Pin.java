package io.revmirror.engine.reclaim;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One view's claim on the memory of an epoch. Its state is one word in a {@link PinTable}:
 *
 * <pre>epoch:46 | OPEN:1 | EXPIRED:1 | accessCount:16</pre>
 *
 * <p>Readers touch off-heap memory only within {@link #runAccess}. An access begins only while the
 * pin is valid (open and not expired), and the epoch stays protected until the last access has
 * ended. So closing or expiring a pin cannot free memory under a reader.
 */
public final class Pin {
  static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
  static final long ACCESS_COUNT_MASK = (1 << 16) - 1;
  static final long EXPIRED = 1 << 16;
  private static final long OPEN = 1 << 17;
  private static final int EPOCH_SHIFT = 18;

  // Words in a slot's padding: its accesses that overflowed their stack, and how many have ended.
  private static final int ABANDONED_COUNT_OFFSET = -1;
  private static final int ENDED_COUNT_OFFSET = -2;

  /** An epoch that is never reached. Its pin retains nothing, but delays freeing the engine. */
  public static final long MAX_EPOCH = -1L >>> EPOCH_SHIFT;

  private final long[] slots;
  private final int slotIndex;
  private final long idleWord;

  Pin(long[] slots, int slotIndex, long idleWord) {
    this.slots = slots;
    this.slotIndex = slotIndex;
    this.idleWord = idleWord;
  }

  /** Runs {@code reader}, which must not block, or {@code onInvalid} if the pin is not valid. */
  public <T extends @Nullable Object> T runAccess(Supplier<T> reader, Supplier<T> onInvalid) {
    if (!tryBeginAccess()) {
      return onInvalid.get();
    }
    try {
      return reader.get();
    } finally {
      try {
        endAccess();
      } catch (StackOverflowError _) {
        // A call or a lock would overflow too, so readWord ends this access.
        slots[slotIndex + ABANDONED_COUNT_OFFSET]++;
      }
    }
  }

  boolean tryBeginAccess() {
    long expected = idleWord;
    while (true) {
      long actual = (long) SLOT.compareAndExchange(slots, slotIndex, expected, expected + 1);
      if (actual == expected) {
        return true;
      }
      if ((actual & ~ACCESS_COUNT_MASK) != idleWord) {
        return false;
      }
      // At the maximum count, retry until another access has ended.
      expected = idleWord + Math.min(actual & ACCESS_COUNT_MASK, ACCESS_COUNT_MASK - 1);
    }
  }

  void endAccess() {
    long _ = (long) SLOT.getAndAdd(slots, slotIndex, -1L);
  }

  /** Gives up the slot. Must be called at most once, because another pin may then reuse it. */
  public void release() {
    long _ = (long) SLOT.getAndAdd(slots, slotIndex, -OPEN);
  }

  /** Returns the word of a slot, after ending the accesses that overflowed their stack. */
  static long readWord(long[] slots, int slotIndex) {
    long word = (long) SLOT.getVolatile(slots, slotIndex);
    if (!isAccessed(word)) {
      return word;
    }
    synchronized (slots) {
      long abandonedCount = (long) SLOT.getVolatile(slots, slotIndex + ABANDONED_COUNT_OFFSET);
      long pendingCount = abandonedCount - slots[slotIndex + ENDED_COUNT_OFFSET];
      word = (long) SLOT.getAndAdd(slots, slotIndex, -pendingCount);
      slots[slotIndex + ENDED_COUNT_OFFSET] = abandonedCount;
      return word - pendingCount;
    }
  }

  static long createWord(long epoch) {
    return (epoch << EPOCH_SHIFT) | OPEN;
  }

  static long getEpoch(long word) {
    return word >>> EPOCH_SHIFT;
  }

  static boolean isVacant(long word) {
    return (word & (OPEN | ACCESS_COUNT_MASK)) == 0;
  }

  static boolean isValid(long word) {
    return (word & (OPEN | EXPIRED)) == OPEN;
  }

  static boolean isAccessed(long word) {
    return (word & ACCESS_COUNT_MASK) != 0;
  }
}
