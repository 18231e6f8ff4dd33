package io.revmirror.bench.failover;

import java.util.Locale;

/** What happens to the store during a phase. */
enum Fault {
  /** SIGKILL, then a restart. */
  KILL_LEADER,
  /** SIGSTOP, then SIGCONT. */
  PAUSE_LEADER,
  /** The leader keeps running, but no byte passes between it and the other nodes. */
  CUT_OFF_LEADER,
  KILL_FOLLOWER,
  /** Each node in turn gets SIGTERM, starts again and becomes ready. */
  ROLLING_RESTART,
  /** The benchmark only observes; another tool injects faults, as it must across machines. */
  EXTERNAL;

  /** Returns the name on the command line and in results. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
