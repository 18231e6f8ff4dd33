package io.revmirror.systemtests.faults.check;

import static java.util.Objects.requireNonNull;

import io.revmirror.systemtests.faults.history.Event;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest revision that a set of calls had returned, as a function of time. */
final class RevisionTimeline {
  private final NavigableMap<Long, Long> revisionsByNanos = new TreeMap<>();

  RevisionTimeline(List<? extends Event.Call> calls) {
    revisionsByNanos.put(Long.MIN_VALUE, 0L);
    calls.stream()
        .sorted(Comparator.comparingLong(Event.Call::endNanos))
        .forEachOrdered(
            call -> {
              if (call.revision() > revisionsByNanos.lastEntry().getValue()) {
                revisionsByNanos.put(call.endNanos(), call.revision());
              }
            });
  }

  /** Returns the highest revision returned before {@code timeNanos}, or 0. */
  long getRevisionBefore(long timeNanos) {
    return requireNonNull(revisionsByNanos.lowerEntry(timeNanos)).getValue();
  }
}
