package io.revmirror.server.commit;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.ReadScan;
import io.revmirror.server.validation.ReadValidator;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Prints the median CPU time of the longest core-loop steps. See journal/heavy-clients.md. */
public final class CoreStepTable {
  private static final int ROUND_COUNT = 40;

  private final Map<String, List<Long>> nanosByStep = new TreeMap<>();

  private CoreStepTable() {}

  public static void main(String[] arguments) {
    CoreStepTable table = new CoreStepTable();
    try (TestLeader leader = new TestLeader(CommitConfig.DEFAULT)) {
      TestSession session = new TestSession(leader);
      ReplicatedState state = leader.copyState();
      table.timeValidation(session, state);
      table.timeRecording(leader, session, state);
    }
    table.nanosByStep.forEach(
        (step, nanos) ->
            System.out.printf(
                "%-32s %6.2f ms%n",
                step, (double) nanos.stream().sorted().toList().get(nanos.size() / 2) / 1e6));
  }

  private void timeValidation(TestSession session, ReplicatedState state) {
    TestTransaction keys = session.beginTransaction();
    TestTransaction ranges = session.beginTransaction();
    for (int number = 100_000; number < 200_000; number++) {
      keys.readKey("d/" + number);
      ranges.readRange(Keys.ROW_SPACE, KeyRange.ofKey(Keys.fromString("d/" + number)));
    }
    PendingState pending = new PendingState(state);
    ReadValidator validator = new ReadValidator(state, pending);
    for (int round = 0; round < 2 * ROUND_COUNT; round++) {
      String name = round % 2 == 0 ? "100,000 keys" : "100,000 ranges";
      CommitRequest request = (round % 2 == 0 ? keys : ranges).buildRequest();
      timeStep(
          name + ", inline", () -> validator.findConflict(request, null, null, pending.getMeter()));
      ReadScan scan = validator.createScan(request);
      var _ =
          pending.readState(
              () -> {
                scan.searchInitialChanges(pending);
                return scan;
              });
      timeStep(
          name + ", scanned",
          () -> validator.findConflict(request, null, scan, pending.getMeter()));
    }
  }

  private void timeRecording(TestLeader leader, TestSession session, ReplicatedState state) {
    session.createIndex(RandomTransaction.BY_TAG);
    long firstRevision = leader.getView().getRevision();
    for (int round = 0; round < ROUND_COUNT; round++) {
      TestTransaction moves = session.beginTransaction();
      for (int number = 0; number < 10_000; number++) {
        moves.putRow("d/" + (10_000_000_000L + number), "{'tags':'t" + round + "'}");
      }
      moves.expectCommit();
    }
    var _ =
        leader.scan(
            firstRevision,
            Long.MAX_VALUE,
            batch -> {
              timeStep("recording 10,000 moved rows", () -> state.apply(batch));
              return true;
            });
  }

  private void timeStep(String name, Runnable step) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    step.run();
    long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    nanosByStep.computeIfAbsent(name, _ -> new ArrayList<>()).add(endNanos - startNanos);
  }
}
