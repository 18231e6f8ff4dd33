package io.revmirror.engine.reclaim;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * One view's claim on the memory of an epoch. Its state is one word in a {@link PinTable}:
 *
 * <pre>epoch:46 | OPEN:1 | EXPIRED:1 | accessCount:16</pre>
 *
 * <p>Readers touch off-heap memory only between {@link #tryBeginAccess} and {@link #endAccess}. An
 * access begins only while the pin is valid (open and not expired), and the epoch stays protected
 * until the last access has ended. So closing or expiring a pin cannot free memory under a reader.
 */
public final class Pin {
  static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
  static final long ACCESS_COUNT_MASK = (1 << 16) - 1;
  static final long EXPIRED = 1 << 16;
  private static final long OPEN = 1 << 17;
  private static final int EPOCH_SHIFT = 18;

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

  /** Returns false if the pin has expired or was released. An access must not block. */
  public boolean tryBeginAccess() {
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

  public void endAccess() {
    long _ = (long) SLOT.getAndAdd(slots, slotIndex, -1L);
  }

  /** Gives up the slot. Must be called at most once, because another pin may then reuse it. */
  public void release() {
    long _ = (long) SLOT.getAndAdd(slots, slotIndex, -OPEN);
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
