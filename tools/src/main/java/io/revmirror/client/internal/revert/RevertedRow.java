package io.revmirror.client.internal.revert;

import io.revmirror.client.history.model.SkippedRow;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one selected key. It takes the key's changes in revision order. The value to restore
 * is the one before the last uninterrupted sequence of selected changes, so no other change is ever
 * undone. A null value stands for an absent row. Guarded by its {@link RevertPlan}.
 */
final class RevertedRow {
  enum State {
    NOT_SELECTED_YET,
    PENDING,
    UNCHANGED,
    SKIPPED,
    REVERTED
  }

  final byte[] key;
  State state = State.NOT_SELECTED_YET;
  byte @Nullable [] targetValue;
  byte @Nullable [] currentValue;

  /** The revision of the last selected change. */
  long revision;

  /** The revision of the last selected change, or of the store's renumbering after it. */
  long modRevision;

  @Nullable SkippedRow skip;

  /** Why a commit since the first of the selected changes may have revoked the row, or null. */
  @Nullable String revocationMessage;

  RevertedRow(byte[] key) {
    this.key = key;
  }

  void applySelectedChange(long changeRevision, byte @Nullable [] value) {
    if (state != State.PENDING) {
      targetValue = currentValue;
      revocationMessage = null;
    }
    state = State.PENDING;
    currentValue = value;
    revision = changeRevision;
    modRevision = changeRevision;
  }

  /** {@code mayBeRevert} is whether a run of the same revert may have made the change. */
  void applyOtherChange(
      byte @Nullable [] value, BooleanSupplier mayBeRevert, Supplier<String> description) {
    if (state == State.PENDING) {
      if (Arrays.equals(value, targetValue) && mayBeRevert.getAsBoolean()) {
        state = State.UNCHANGED;
      } else {
        skipRow(SkippedRow.Cause.CHANGED, description.get());
      }
    } else if (state == State.UNCHANGED && !Arrays.equals(value, targetValue)) {
      markSkipped(SkippedRow.Cause.CHANGED, description.get());
    }
    currentValue = value;
  }

  /** Takes a delete that is not selected and found no row. */
  void applyAbsentDeletion(Supplier<String> description) {
    if (currentValue == null && needsWrite()) {
      skipRow(SkippedRow.Cause.CHANGED, description.get());
    }
  }

  void markPossiblyRevoked(String message) {
    if (needsWrite() && revocationMessage == null) {
      revocationMessage = message;
    }
  }

  boolean needsWrite() {
    return state == State.PENDING && !Arrays.equals(currentValue, targetValue);
  }

  void skipRow(SkippedRow.Cause cause, String message) {
    if (state == State.PENDING) {
      markSkipped(cause, message);
    }
  }

  private void markSkipped(SkippedRow.Cause cause, String message) {
    state = State.SKIPPED;
    skip = new SkippedRow(key, cause, message);
  }
}
