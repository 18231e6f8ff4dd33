package io.revmirror.client.internal.revert;

import io.revmirror.client.history.model.SkippedRow;
import io.revmirror.client.internal.revert.WatchedLeases.WatchedLease;
import java.util.Arrays;
import java.util.Objects;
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

  /** The value from before the selected changes. */
  byte @Nullable [] earlierValue;

  /** The value that the row would have now without them: null once the earlier one has ended. */
  byte @Nullable [] targetValue;

  byte @Nullable [] currentValue;
  @Nullable WatchedLease targetLease;
  @Nullable WatchedLease currentLease;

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

  void applySelectedChange(
      long changeRevision, byte @Nullable [] value, @Nullable WatchedLease lease) {
    if (state != State.PENDING) {
      earlierValue = currentValue;
      targetValue = currentValue;
      targetLease = currentLease;
      revocationMessage = null;
    }
    state = State.PENDING;
    currentValue = value;
    currentLease = lease;
    revision = changeRevision;
    modRevision = changeRevision;
  }

  /** {@code mayBeRevert} is whether a run of the same revert may have made the change. */
  void applyOtherChange(
      byte @Nullable [] value,
      @Nullable WatchedLease lease,
      BooleanSupplier mayBeRevert,
      Supplier<String> description) {
    if (state == State.PENDING) {
      // A revert also deletes a row whose earlier value has ended.
      if ((value == null || Arrays.equals(value, targetValue)) && mayBeRevert.getAsBoolean()) {
        state = State.UNCHANGED;
        targetValue = value;
      } else {
        skipRow(SkippedRow.Cause.CHANGED, description.get());
      }
    } else if (state == State.UNCHANGED && !Arrays.equals(value, targetValue)) {
      markSkipped(SkippedRow.Cause.CHANGED, description.get());
    }
    currentValue = value;
    currentLease = lease;
  }

  /** The store would have deleted the earlier value by now, as {@code message} says. */
  void endEarlierValue(String message) {
    if (currentValue == null) {
      skipRow(SkippedRow.Cause.EXPIRED, message);
    } else {
      targetValue = null;
      targetLease = null;
      revocationMessage = null;
    }
  }

  /** A native put has no lease, so it would make a leased value permanent. */
  void checkTargetLease() {
    if (needsWrite() && targetLease != null) {
      String leaseName = "lease %016x".formatted(targetLease.id);
      if (targetLease.hasEnded) {
        endEarlierValue("its " + leaseName + " has ended");
      } else {
        skipRow(
            SkippedRow.Cause.LEASED,
            "it had the " + leaseName + "; put it with that lease, or delete it");
      }
    }
  }

  /** Takes a delete that is not selected and found no row. */
  void applyAbsentDeletion(Supplier<String> description) {
    if (currentValue == null && needsWrite()) {
      skipRow(SkippedRow.Cause.CHANGED, description.get());
    }
  }

  void markPossiblyRevoked(String message) {
    if (needsWrite() && targetValue != null && revocationMessage == null) {
      revocationMessage = message;
    }
  }

  /** Returns whether a plan can have shown {@code value}, before or after the earlier one ended. */
  boolean hasRestoredValue(byte @Nullable [] value) {
    return value == null
        ? targetValue == null || !needsWrite()
        : Arrays.equals(value, earlierValue);
  }

  boolean needsWrite() {
    return state == State.PENDING
        && !(Arrays.equals(currentValue, targetValue) && Objects.equals(currentLease, targetLease));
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
