package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Table;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that is due in 5 s, on five nodes of which some have wrong wall clocks. */
class ExpiryClockTest {
  private static final Table<String> ROWS = Table.ofStrings("grants/");

  @ParameterizedTest
  @ValueSource(ints = {10, -10})
  void leaderAndOneFollowerWithWrongClocksChangeNothing(int stepMinutes) throws IOException {
    try (SimulatedFleet fleet = startFleet()) {
      for (int nodeId : List.of(findLeaderId(fleet), fleet.getFollowerIds().getFirst())) {
        fleet.getNodeMachine(nodeId).stepWallClock(MINUTES.toMillis(stepMinutes));
      }

      fleet.runInterval(4);
      assertThat(hasRow(fleet)).isTrue();
      fleet.runInterval(2);
      assertThat(hasRow(fleet)).isFalse();
    }
  }

  @Test
  void clocksThatAreAheadAtDifferentTimesDoNotAddUp() throws IOException {
    try (SimulatedFleet fleet = startFleet()) {
      List<Integer> followerIds = fleet.getFollowerIds().subList(0, 2);
      followerIds.forEach(id -> fleet.getNodeMachine(id).stepWallClock(MINUTES.toMillis(10)));
      fleet.runInterval(1);
      followerIds.forEach(id -> fleet.getNodeMachine(id).losePower());
      fleet.runInterval(2);
      fleet.getNodeMachine(findLeaderId(fleet)).stepWallClock(MINUTES.toMillis(10));

      fleet.runInterval(1);
      assertThat(hasRow(fleet)).isTrue();
      fleet.runInterval(2);
      assertThat(hasRow(fleet)).isFalse();
    }
  }

  private static SimulatedFleet startFleet() throws IOException {
    SimulatedFleet fleet = new SimulatedFleet(1, 5, 1, MILLISECONDS.toNanos(1));
    long nowMillis = fleet.getNodeMachine(1).getProcess().currentTimeMillis();
    fleet.runOnFirstMirror(
        mirror -> {
          IndexField field = IndexField.ofJson("/at", FieldType.INSTANT);
          mirror.createIndex(IndexSpec.of("expiry", "grants/", field).asExpiring());
          mirror.put(ROWS, "1", "{\"at\":\"" + Instant.ofEpochMilli(nowMillis + 5000) + "\"}");
        });
    return fleet;
  }

  private static int findLeaderId(SimulatedFleet fleet) {
    return IntStream.rangeClosed(1, 5)
        .filter(id -> fleet.getNode(id).isLeader())
        .findAny()
        .orElseThrow();
  }

  private static boolean hasRow(SimulatedFleet fleet) {
    AtomicBoolean isPresent = new AtomicBoolean();
    fleet.runOnFirstMirror(
        mirror -> isPresent.set(mirror.readFresh(view -> view.get(ROWS, "1")).value().isPresent()));
    return isPresent.get();
  }
}
