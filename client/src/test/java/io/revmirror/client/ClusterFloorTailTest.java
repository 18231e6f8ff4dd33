package io.revmirror.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** The vouch of term 100 committed revisions 4 and 5 of a log that ended in term 1. */
class ClusterFloorTailTest {
  private static final List<SkippedRange> RANGES =
      List.of(new SkippedRange(5, 1000, new SkippedRange.Tail(3, 1, 100, false)));

  private final ClusterFloor floor = new ClusterFloor();

  @Test
  void streamedSkipDoesNotHideAReplacedCommit() {
    floor.raiseRevision(4, 2);
    floor.addSkippedRange(5, 1000);
    floor.raiseRevision(1000, 2);

    assertThat(
            floor.findLostRevision((revision, term) -> SkippedRange.isLost(revision, term, RANGES)))
        .isEqualTo(4);
  }

  @Test
  void laterRevisionDoesNotHideADetectedLoss() {
    BiPredicate<Long, Long> isLost =
        (revision, term) -> SkippedRange.isLost(revision, term, RANGES);
    floor.raiseRevision(6, 2);
    assertThat(floor.findLostRevision(isLost)).isEqualTo(6);

    floor.raiseRevision(1000, 2);

    assertThat(floor.findLostRevision(isLost)).isEqualTo(6);
  }

  @Test
  void lateReplyIsLostOnlyInALostTerm() {
    floor.addReportedRange(5, 1000, 3, 1, 100, /* hasIntactMajority= */ false);
    floor.raiseRevision(1000, 100);
    floor.raiseRevision(4, 1);
    floor.raiseRevision(4, 100);
    assertThat(floor.getLateLostRevision()).isZero();

    floor.raiseRevision(4, 2);
    assertThat(floor.getLateLostRevision()).isEqualTo(4);
  }
}
