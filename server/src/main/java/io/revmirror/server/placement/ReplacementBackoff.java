package io.revmirror.server.placement;

import io.revmirror.raft.model.Member;
import java.util.Set;

/**
 * Keeps leadership from circulating when the load, not the machine, makes each leader slow.
 *
 * <p>A leader may be replaced once it has been fast for a hold time, which shows that a leader can
 * be fast under this load. One that never is may be replaced after a longer time. Each replacement
 * doubles the former time and multiplies the latter by eight, unless the former leader stays slow
 * as a follower.
 */
public final class ReplacementBackoff {
  /** By then, no sample from before the leader change is left. */
  private static final long MIN_HOLD_TICKS = 2L * DelayWindow.TICK_COUNT;

  private static final int NEVER_FAST_HOLD_FACTOR = 5;
  private static final int MAX_SHIFT = 8;
  private static final long RESET_TICKS = MIN_HOLD_TICKS << (MAX_SHIFT + 1);

  private int leaderId = Member.NONE;
  private int replacedId = Member.NONE;
  private long leaderTicks;
  private long fastTicks;
  private long overdueTicks;
  private int shift;

  /**
   * Counts one tick under {@code currentLeaderId}.
   *
   * @return for how many consecutive ticks the leader's replacement has been due, or 0
   */
  public long countTick(int currentLeaderId, boolean isSlow, Set<Integer> slowIds) {
    if (currentLeaderId == Member.NONE) {
      return 0;
    }
    if (currentLeaderId != leaderId) {
      onLeaderChanged(currentLeaderId);
    }
    leaderTicks++;
    fastTicks += isSlow ? 0 : 1;
    if (fastTicks == RESET_TICKS
        || (leaderTicks == MIN_HOLD_TICKS && slowIds.contains(replacedId))) {
      shift = 0;
    }
    long holdTicks = MIN_HOLD_TICKS << shift;
    boolean isHeld =
        fastTicks < holdTicks && leaderTicks < (NEVER_FAST_HOLD_FACTOR * holdTicks) << (2 * shift);
    overdueTicks = isSlow && !isHeld ? overdueTicks + 1 : 0;
    return overdueTicks;
  }

  private void onLeaderChanged(int newLeaderId) {
    replacedId = overdueTicks > 0 ? leaderId : Member.NONE;
    if (overdueTicks > 0) {
      shift = Math.min(shift + 1, MAX_SHIFT);
    }
    leaderId = newLeaderId;
    restartHold();
  }

  /** Treats the leader as new, because it has yet to run under the current load. */
  public void restartHold() {
    leaderTicks = 0;
    fastTicks = 0;
  }
}
