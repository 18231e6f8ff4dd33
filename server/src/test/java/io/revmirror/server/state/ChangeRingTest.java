package io.revmirror.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeRingTest {
  /** With 40 bytes, records end exactly at the end of each segment. */
  @ParameterizedTest
  @ValueSource(ints = {40, 50})
  void snapshotKeepsItsRecordsWhileTheRingWrapsAround(int positionBytes) {
    ChangeRing ring = new ChangeRing(1 << 18, 0);
    appendRevisions(ring, 1, 8192, positionBytes);
    ChangeRing snapshot = ring.createSnapshot(6000);
    appendRevisions(ring, 8193, 20_000, positionBytes);

    assertThat(listRevisions(snapshot, 6000))
        .isEqualTo(LongStream.rangeClosed(6001, 8192).boxed().toList());
  }

  /** Records of 1,024 bytes would end at the stride, which is beyond the end of a large segment. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 1031})
  void largeRingKeepsItsCapacityAndItsSnapshotsWhileItWrapsAround(int positionBytes) {
    int capacityBytes = 32 << 20;
    ChangeRing ring = new ChangeRing(capacityBytes, 0);
    appendRevisions(ring, 1, 20_000, positionBytes);
    ChangeRing snapshot = ring.createSnapshot(15_000);
    appendRevisions(ring, 20_001, 100_000, positionBytes);

    long lowerBoundRevision = ring.getLowerBoundRevision();
    assertThat((100_000.0 - lowerBoundRevision) * (positionBytes + 24) / capacityBytes)
        .isBetween(0.93, 1.0);
    assertThat(listRevisions(ring, lowerBoundRevision))
        .isEqualTo(LongStream.rangeClosed(lowerBoundRevision + 1, 100_000).boxed().toList());
    assertThat(listRevisions(snapshot, 15_000))
        .isEqualTo(LongStream.rangeClosed(15_001, 20_000).boxed().toList());
  }

  @Test
  void truncationBelowTheEvictedRecordsLowersTheBound() {
    ChangeRing ring = new ChangeRing(1 << 17, 0);
    appendRevisions(ring, 1, 8192, 40);

    ring.truncateTo(10);
    appendRevisions(ring, 11, 12, 40);

    assertThat(ring.getLowerBoundRevision()).isEqualTo(10);
    assertThat(ring.findInSpace(0, 10, (_, _, _) -> true).revision()).isEqualTo(12);
    assertThat(ring.mayHaveHash(0, 12)).isFalse();
  }

  private static List<Long> listRevisions(ChangeRing ring, long readRevision) {
    List<Long> visited = new ArrayList<>();
    var _ =
        ring.findInSpace(
            0,
            readRevision,
            (buffer, start, _) -> !visited.add(ByteBuffer.wrap(buffer).getLong(start)));
    return visited.reversed();
  }

  private static void appendRevisions(ChangeRing ring, long first, long last, int positionBytes) {
    for (long revision = first; revision <= last; revision++) {
      byte[] position = ByteBuffer.allocate(positionBytes).putLong(revision).array();
      ring.append(revision, 0, 0, position, 0, positionBytes);
    }
  }
}
