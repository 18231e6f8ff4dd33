package io.revmirror.engine.compress;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keys whose values share a current symbol table, and the decision to replace it. Thread-safe.
 *
 * <pre>
 * MONITORING -> SAMPLING    values are coded worse than the last sample, or a trial is overdue
 * SAMPLING   -> TRAINING    the sample is complete
 * TRAINING   -> MONITORING  the best table for the sample is current
 * </pre>
 *
 * <p>Intervals count the bytes of written values, in units of the sample's size, so that training
 * costs a bounded share of encoding.
 */
final class KeyGroup {
  private enum State {
    MONITORING,
    SAMPLING,
    TRAINING
  }

  /** {@code expectedRatio} is the bytes stored for each byte of the last held-out sample. */
  record CurrentTable(int id, SymbolEncoder encoder, double expectedRatio) {}

  /** After a burst of trials, a group starts at most one in this interval. */
  private static final int TRIAL_COST_UNITS = 128;

  private static final int MAX_TRIAL_BURST = 4;

  // A better table may exist although the ratio is unchanged, so trials also run at intervals.
  private static final int MIN_INTERVAL_UNITS = 64;
  private static final int MAX_INTERVAL_UNITS = 1024;
  private static final int INTERVAL_GROWTH_FACTOR = 4;

  private static final double MAX_RATIO_INCREASE = 1.15;

  /** A new table must save this much over an existing one, which is already in memory. */
  private static final double MAX_RATIO_TO_REPLACE = 0.93;

  /** Every second value is sampled; of those, every fifth is held out for comparing tables. */
  private static final int SAMPLING_STRIDE = 2;

  private static final int HELD_OUT_STRIDE = 5 * SAMPLING_STRIDE;
  private static final int MAX_SAMPLED_VALUE_BYTES = 2048;

  private final TableLearner learner;
  private final TableRegistry tables;
  private volatile State state = State.MONITORING;
  private volatile @Nullable CurrentTable currentTable;
  private ValueSample trainingSample = new ValueSample();
  private ValueSample heldOutSample = new ValueSample();
  private int offeredValueCount;

  private int trialDebtUnits;
  private int intervalUnits = MIN_INTERVAL_UNITS;
  private int unitsUntilTrial;

  KeyGroup(TableLearner learner, TableRegistry tables) {
    this.learner = learner;
    this.tables = tables;
  }

  @Nullable CurrentTable getCurrentTable() {
    return currentTable;
  }

  boolean isSampling() {
    return state == State.SAMPLING;
  }

  /** Records that one unit of values was stored in {@code ratio} of its size. */
  synchronized void recordUnit(double ratio) {
    trialDebtUnits = Math.max(0, trialDebtUnits - 1);
    unitsUntilTrial = Math.max(0, unitsUntilTrial - 1);
    boolean canAffordTrial = trialDebtUnits <= (MAX_TRIAL_BURST - 1) * TRIAL_COST_UNITS;
    CurrentTable current = currentTable;
    double expectedRatio = current == null ? 1 : current.expectedRatio();
    if (state == State.MONITORING
        && canAffordTrial
        && (unitsUntilTrial == 0 || ratio > MAX_RATIO_INCREASE * expectedRatio)) {
      trialDebtUnits += TRIAL_COST_UNITS;
      state = State.SAMPLING;
    }
  }

  /** With a direct executor, the last value of a sample blocks all callers during the training. */
  synchronized void offerValue(byte[] buffer, int offset, int length) {
    if (state != State.SAMPLING || ++offeredValueCount % SAMPLING_STRIDE != 0) {
      return;
    }
    int sampledLength = Math.min(length, MAX_SAMPLED_VALUE_BYTES);
    int skippedBytes = Math.floorMod(offeredValueCount * 997, length - sampledLength + 1);
    (offeredValueCount % HELD_OUT_STRIDE == SAMPLING_STRIDE ? heldOutSample : trainingSample)
        .addValue(buffer, offset + skippedBytes, sampledLength);
    if (trainingSample.getTotalBytes() >= learner.getSampleBytes()) {
      startTraining(trainingSample, heldOutSample);
    }
  }

  synchronized void restoreTable(SymbolEncoder encoder, double expectedRatio) {
    intervalUnits = MAX_INTERVAL_UNITS;
    installTable(encoder, expectedRatio);
  }

  synchronized void abandonTraining() {
    if (state == State.TRAINING) {
      state = State.MONITORING;
    }
  }

  private void startTraining(ValueSample training, ValueSample heldOut) {
    trainingSample = new ValueSample();
    heldOutSample = new ValueSample();
    offeredValueCount = 0;
    state = State.TRAINING;
    learner
        .getExecutor()
        .execute(
            () -> {
              try {
                selectTable(SymbolTrainer.trainEncoder(training), heldOut);
              } finally {
                abandonTraining();
              }
            });
  }

  private void selectTable(SymbolEncoder trained, ValueSample heldOut) {
    CurrentTable current = currentTable;
    SymbolEncoder best = current == null ? null : current.encoder();
    double bestRatio = best == null ? 1 : ValueEncoder.measureRatio(best, heldOut);
    for (SymbolEncoder candidate :
        Stream.concat(learner.listCurrentEncoders().stream(), Stream.of(trained)).toList()) {
      double ratio = ValueEncoder.measureRatio(candidate, heldOut);
      if (ratio <= MAX_RATIO_TO_REPLACE * bestRatio) {
        best = candidate;
        bestRatio = ratio;
      }
    }
    installTable(bestRatio <= MAX_RATIO_TO_REPLACE ? best : null, bestRatio);
  }

  /** Without {@code encoder}, values are stored as they are, which saves the time to try. */
  private synchronized void installTable(@Nullable SymbolEncoder encoder, double ratio) {
    int tableId = TableRegistry.NO_TABLE;
    if (encoder != null) {
      tableId = tables.acquireTable(encoder.getTable());
      if (tableId == TableRegistry.NO_TABLE) {
        return;
      }
    }
    CurrentTable previous = currentTable;
    currentTable = encoder == null ? null : new CurrentTable(tableId, encoder, ratio);
    if (previous != null) {
      tables.releaseTable(previous.id());
    }
    if (unitsUntilTrial == 0) {
      unitsUntilTrial = intervalUnits;
      intervalUnits = Math.min(MAX_INTERVAL_UNITS, INTERVAL_GROWTH_FACTOR * intervalUnits);
    }
  }
}
