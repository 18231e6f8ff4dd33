package io.revmirror.engine.reclaim;

import static io.revmirror.engine.reclaim.Pin.SLOT;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Pin}s of one engine. Lock-free.
 *
 * <p>Each slot has its own cache line, and a thread starts probing at a slot derived from its id,
 * so readers on different cores write to different lines. A slot belongs to a pin, not to a thread.
 * When all probed slots are occupied, a page of twice the size is appended.
 *
 * <p>A reader pins an epoch and then checks that it is still the published one. The writer
 * publishes and then scans the slots. All four steps are sequentially consistent, so either the
 * writer sees the pin or the reader sees the newer epoch and retries.
 */
public final class PinTable {
  private static final int SLOT_STRIDE = 8;
  private static final int FIRST_PAGE_SLOT_COUNT = 64;
  private static final int PROBES_PER_PAGE = 8;

  private final long[] firstPage = new long[FIRST_PAGE_SLOT_COUNT * SLOT_STRIDE];
  private final AtomicReference<long[][]> pages = new AtomicReference<>(new long[][] {firstPage});

  /** Spreads the probes of a thread that holds many pins. Lost updates are harmless. */
  private int probeSequence;

  public Pin pinEpoch(long epoch) {
    long word = Pin.createWord(epoch);
    int firstProbe = (int) Thread.currentThread().threadId();
    Pin pin = tryClaimNearbySlot(firstPage, firstProbe, word);
    return pin != null ? pin : claimAnySlot(word);
  }

  /** Returns whether any pin is open and has not expired. */
  public boolean hasValidPins() {
    return collectEpochs(Pin::isValid).length > 0;
  }

  /** Expires every pin, then waits for the accesses in progress, which run no application code. */
  public void expireAllAndAwaitAccesses() {
    expirePinsThrough(Pin.MAX_EPOCH);
    while (collectEpochs(Pin::isAccessed).length > 0) {
      Thread.onSpinWait();
    }
  }

  /** Returns the epochs whose memory readers may touch, in ascending order, with duplicates. */
  long[] getProtectedEpochs() {
    long[] epochs = collectEpochs(word -> Pin.isValid(word) || Pin.isAccessed(word));
    Arrays.sort(epochs);
    return epochs;
  }

  void expirePinsThrough(long maxEpoch) {
    for (long[] page : getPages()) {
      for (int index = SLOT_STRIDE - 1; index < page.length; index += SLOT_STRIDE) {
        long word;
        do {
          word = (long) SLOT.getVolatile(page, index);
        } while (Pin.isValid(word)
            && Pin.getEpoch(word) <= maxEpoch
            && !SLOT.compareAndSet(page, index, word, word | Pin.EXPIRED));
      }
    }
  }

  int getSlotCount() {
    return FIRST_PAGE_SLOT_COUNT * ((1 << getPages().length) - 1);
  }

  private Pin claimAnySlot(long word) {
    while (true) {
      long[][] currentPages = getPages();
      int firstProbe = probeSequence++ * PROBES_PER_PAGE;
      for (long[] page : currentPages) {
        Pin pin = tryClaimNearbySlot(page, firstProbe, word);
        if (pin != null) {
          return pin;
        }
      }
      long[][] grownPages = Arrays.copyOf(currentPages, currentPages.length + 1);
      grownPages[currentPages.length] = new long[firstPage.length << currentPages.length];
      pages.compareAndSet(currentPages, grownPages);
    }
  }

  private long[] collectEpochs(LongPredicate wordFilter) {
    long[] epochs = new long[4];
    int count = 0;
    for (long[] page : getPages()) {
      for (int index = SLOT_STRIDE - 1; index < page.length; index += SLOT_STRIDE) {
        long word = Pin.readWord(page, index);
        if (wordFilter.test(word)) {
          if (count == epochs.length) {
            epochs = Arrays.copyOf(epochs, 2 * count);
          }
          epochs[count++] = Pin.getEpoch(word);
        }
      }
    }
    return Arrays.copyOf(epochs, count);
  }

  private long[][] getPages() {
    return Objects.requireNonNull(pages.get());
  }

  /** Uses the last word of each stride, so that no slot shares a line with the array's length. */
  private static int getSlotIndex(long[] page, int slotNumber) {
    return (slotNumber * SLOT_STRIDE + SLOT_STRIDE - 1) & (page.length - 1);
  }

  private static @Nullable Pin tryClaimNearbySlot(long[] page, int firstProbe, long word) {
    for (int probe = 0; probe < PROBES_PER_PAGE; probe++) {
      int slotIndex = getSlotIndex(page, firstProbe + probe);
      long current = (long) SLOT.getVolatile(page, slotIndex);
      if (Pin.isVacant(current) && SLOT.compareAndSet(page, slotIndex, current, word)) {
        return new Pin(page, slotIndex, word);
      }
    }
    return null;
  }
}
