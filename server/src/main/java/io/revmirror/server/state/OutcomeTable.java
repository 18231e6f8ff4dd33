package io.revmirror.server.state;

import io.revmirror.server.state.Session.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Outcomes sorted by sequence in one array. Sequences arrive almost in order, so most lookups and
 * insertions touch only its last cache line.
 */
final class OutcomeTable {
  /** The sequence, the revision and the clock. */
  private static final int FIELD_COUNT = 3;

  private static final int MIN_SHRUNK_LENGTH = 64 * FIELD_COUNT;

  private long[] fields = {};
  private int size;

  void copyFrom(OutcomeTable source) {
    fields = source.fields.clone();
    size = source.size;
  }

  int getSize() {
    return size;
  }

  private Outcome getOutcome(int index) {
    int offset = index * FIELD_COUNT;
    return new Outcome(fields[offset], fields[offset + 1], fields[offset + 2]);
  }

  List<Outcome> listOutcomes() {
    return IntStream.range(0, size).mapToObj(this::getOutcome).toList();
  }

  @Nullable Outcome findOutcome(long sequence) {
    int index = findIndex(sequence);
    return index >= 0 ? getOutcome(index) : null;
  }

  void putOutcome(Outcome outcome) {
    int index = findIndex(outcome.sequence());
    if (index < 0) {
      index = ~index;
      if (size * FIELD_COUNT == fields.length) {
        fields = Arrays.copyOf(fields, Math.max(FIELD_COUNT, 2 * fields.length));
      }
      moveTail(index, index + 1);
    }
    int offset = index * FIELD_COUNT;
    fields[offset] = outcome.sequence();
    fields[offset + 1] = outcome.revision();
    fields[offset + 2] = outcome.clockMillis();
  }

  void removeThrough(long sequence) {
    int index = findIndex(sequence);
    moveTail(index >= 0 ? index + 1 : ~index, 0);
    int shrunkLength = Math.max(MIN_SHRUNK_LENGTH, 2 * size * FIELD_COUNT);
    if (fields.length > 2 * shrunkLength) {
      fields = Arrays.copyOf(fields, shrunkLength);
    }
  }

  /** Returns the index of {@code sequence}, or the complement of its insertion index. */
  private int findIndex(long sequence) {
    int high = size;
    int low = size > 0 && sequence > fields[(size - 1) * FIELD_COUNT] ? size : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleSequence = fields[middle * FIELD_COUNT];
      if (middleSequence == sequence) {
        return middle;
      }
      if (middleSequence < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  private void moveTail(int fromIndex, int toIndex) {
    int length = (size - fromIndex) * FIELD_COUNT;
    System.arraycopy(fields, fromIndex * FIELD_COUNT, fields, toIndex * FIELD_COUNT, length);
    size += toIndex - fromIndex;
  }
}
