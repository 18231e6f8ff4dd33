package io.revmirror.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OutcomeTableTest {
  @Test
  void matchesASortedMap() {
    for (long seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long sequenceStep = seed % 2 == 0 ? 1 : Long.MAX_VALUE / 600;
      OutcomeTable table = new OutcomeTable();
      TreeMap<Long, Long> expected = new TreeMap<>();
      for (int step = 0; step < 3000; step++) {
        OutcomeTable original = table;
        var originalEntries = listEntries(original);
        table = new OutcomeTable();
        table.copyFrom(original);
        long sequence = random.nextLong(600) * sequenceStep;
        if (random.nextInt(400) == 0) {
          table.removeThrough(sequence);
          expected.headMap(sequence, true).clear();
        } else {
          long value = List.of(0L, (long) step, random.nextLong() >>> 1).get(random.nextInt(3));
          assertThat(table.findValue(sequence))
              .as("seed %d", seed)
              .isEqualTo(expected.getOrDefault(sequence, OutcomeTable.ABSENT));
          expected.put(sequence, value);
          table.putValue(sequence, value);
        }
        assertThat(listEntries(original)).as("seed %d", seed).isEqualTo(originalEntries);
        assertThat(listEntries(table))
            .as("seed %d", seed)
            .isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(table.getSize()).isEqualTo(expected.size());
        assertEncodingIsCompleteAndCounted(table);
      }
    }
  }

  @Test
  void consecutiveCommitsTakeAboutOneByteEach() {
    OutcomeTable table = new OutcomeTable();
    for (long sequence = 1; sequence <= 100_000; sequence++) {
      table.putValue(sequence, (1L << 50) + 5 * sequence);
    }

    assertThat(table.getEncodedBytes()).isLessThan(110_000);
    assertEncodingIsCompleteAndCounted(table);
  }

  private static void assertEncodingIsCompleteAndCounted(OutcomeTable table) {
    ByteWriter writer = new ByteWriter();
    table.writeTo(writer);
    OutcomeTable decoded = new OutcomeTable();
    decoded.readFrom(new ByteReader(writer.toByteArray()));

    assertThat(listEntries(decoded)).isEqualTo(listEntries(table));
    int countBytes = new ByteWriter().writeVarInt(table.getSize()).getSize();
    assertThat(writer.getSize() - countBytes).isLessThanOrEqualTo(table.getEncodedBytes());
  }

  private static List<Map.Entry<Long, Long>> listEntries(OutcomeTable table) {
    List<Map.Entry<Long, Long>> entries = new ArrayList<>();
    table.visitEntries((sequence, value) -> entries.add(Map.entry(sequence, value)));
    return entries;
  }
}
