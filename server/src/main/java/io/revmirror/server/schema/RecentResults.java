package io.revmirror.server.schema;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The results of the last checks in this process. A write is checked on the thread that receives
 * it, and the consensus thread finds the result here if it has to evaluate the write again. A hit
 * has the same cost and violation as a check, so it changes no decision. Thread-safe.
 */
final class RecentResults {
  /** Several times the requests that wait at a busy leader. */
  private static final int SLOT_COUNT = 8192;

  /** Bounds the retained values at 16 MiB. */
  private static final int MAX_SMALL_VALUE_BYTES = 2048;

  /** Holds the larger values that can still be cheap, in up to 8 MiB. */
  private static final int LARGE_SLOT_COUNT = 256;

  private static final int MAX_VALUE_BYTES = 32 << 10;

  private record Slot(long schemaId, byte[] value, CompiledSchema.Result result) {}

  private static final AtomicReferenceArray<Slot> SLOTS =
      new AtomicReferenceArray<>(SLOT_COUNT + LARGE_SLOT_COUNT);

  private RecentResults() {}

  /** See {@link CompiledSchema#checkValue}. {@code value} must not change afterward. */
  static CompiledSchema.Result checkValue(CompiledSchema schema, byte[] value, long limitNanos) {
    if (value.length > MAX_VALUE_BYTES) {
      return schema.checkValue(value, limitNanos);
    }
    int hash = Arrays.hashCode(value) + Long.hashCode(schema.getId());
    int index =
        value.length <= MAX_SMALL_VALUE_BYTES
            ? Math.floorMod(hash, SLOT_COUNT)
            : SLOT_COUNT + Math.floorMod(hash, LARGE_SLOT_COUNT);
    Slot slot = SLOTS.getAcquire(index);
    if (slot != null
        && slot.schemaId() == schema.getId()
        && slot.result().costNanos() <= limitNanos
        && Arrays.equals(slot.value(), value)) {
      return slot.result();
    }
    CompiledSchema.Result result = schema.checkValue(value, limitNanos);
    if (result.costNanos() <= limitNanos) {
      SLOTS.setRelease(index, new Slot(schema.getId(), value, result));
    }
    return result;
  }
}
