package io.revmirror.server.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs actions at given milliseconds of a leader's time, and commits after each millisecond. */
final class ActionSchedule {
  private final TestLeader leader;
  private final Map<Integer, List<Runnable>> actionsByMillis = new HashMap<>();
  private int nowMillis;

  ActionSchedule(TestLeader leader) {
    this.leader = leader;
  }

  int getNowMillis() {
    return nowMillis;
  }

  void addAction(int timeMillis, Runnable action) {
    actionsByMillis.computeIfAbsent(timeMillis, _ -> new ArrayList<>()).add(action);
  }

  void runUntil(int endMillis) {
    for (; nowMillis < endMillis; nowMillis++) {
      actionsByMillis.getOrDefault(nowMillis, List.of()).forEach(Runnable::run);
      leader.commitAll(); // It ends by advancing the time by a millisecond.
    }
  }
}
