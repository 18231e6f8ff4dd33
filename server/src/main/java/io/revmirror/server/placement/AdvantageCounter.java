package io.revmirror.server.placement;

import io.revmirror.raft.model.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds a voter whose moderate advantage over the leader has lasted too long to be noise. */
public final class AdvantageCounter {
  private static final int MIN_BALANCE_TICKS = 5 * DelayWindow.TICK_COUNT;

  /** The ticks in which each voter was faster, less those in which it was not. */
  private final Map<Integer, Integer> balancesById = new HashMap<>();

  private long countedTerm;

  /** Counts one tick of {@code term}, and returns such a voter or {@link Member#NONE}. */
  public int countTick(long term, List<Integer> fasterIds) {
    if (term != countedTerm) {
      countedTerm = term;
      balancesById.clear();
    }
    fasterIds.forEach(id -> balancesById.putIfAbsent(id, 0));
    balancesById.replaceAll(
        (id, ticks) ->
            Math.clamp(ticks + (fasterIds.contains(id) ? 1L : -1L), 0, MIN_BALANCE_TICKS));
    return fasterIds.stream()
        .filter(id -> balancesById.getOrDefault(id, 0) == MIN_BALANCE_TICKS)
        .findFirst()
        .orElse(Member.NONE);
  }
}
