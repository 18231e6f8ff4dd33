package io.revmirror.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.server.state.Session.Outcome;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OutcomeTableTest {
  @Test
  void matchesASortedMap() {
    for (long seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      OutcomeTable table = new OutcomeTable();
      TreeMap<Long, Outcome> expected = new TreeMap<>();
      for (int step = 0; step < 3000; step++) {
        long sequence = random.nextLong(600);
        if (random.nextInt(400) == 0) {
          table.removeThrough(sequence);
          expected.headMap(sequence, true).clear();
        } else {
          Outcome outcome = new Outcome(sequence, step, random.nextLong());
          assertThat(table.findOutcome(sequence))
              .as("seed %d", seed)
              .isEqualTo(expected.put(sequence, outcome));
          table.putOutcome(outcome);
        }
        assertThat(table.listOutcomes())
            .as("seed %d", seed)
            .isEqualTo(List.copyOf(expected.values()));
      }
    }
  }
}
