package io.revmirror.etcd.kv;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevisionOrderTest {
  private static final List<SkippedRange> RANGES =
      List.of(SkippedRange.ofRecovery(10, 20, 100, true));

  @Test
  void sortedRangeIsRefusedOnlyWhileARowIsInTheTail() {
    RangeRequest sorted =
        RangeRequest.newBuilder().setSortTarget(RangeRequest.SortTarget.CREATE).build();

    assertThatThrownBy(() -> checkRow(sorted, 11)).hasMessageContaining("no leader");
    assertThatCode(
            () -> {
              checkRow(sorted, 10);
              checkRow(sorted, 101);
              checkRow(RangeRequest.getDefaultInstance(), 11);
            })
        .doesNotThrowAnyException();
  }

  @Test
  void upperBoundIsRefusedFromTheTailToTheEndOfTheRange() {
    for (long bound : List.of(11L, 20L, 99L)) {
      RangeRequest request = RangeRequest.newBuilder().setMaxCreateRevision(bound).build();
      assertThatThrownBy(() -> checkRow(request, 101)).hasMessageContaining("renumbered");
    }
    for (long bound : List.of(10L, 100L)) {
      RangeRequest request = RangeRequest.newBuilder().setMaxCreateRevision(bound).build();
      assertThatCode(() -> checkRow(request, 101)).doesNotThrowAnyException();
    }
  }

  @Test
  void unsortedRangeIsRefusedInsideTheRenumbering() {
    RangeRequest current = RangeRequest.getDefaultInstance();
    RangeRequest past = RangeRequest.newBuilder().setRevision(101).build();

    assertThatThrownBy(() -> checkRow(current, 12, 101)).hasMessageContaining("no leader");
    assertThatThrownBy(() -> checkRow(past, 12, 101)).hasMessageContaining("renumbering");
    assertThatCode(() -> checkRow(current, 101, 101)).doesNotThrowAnyException();
  }

  private static void checkRow(RangeRequest request, long revision) {
    checkRow(request, revision, RANGES.getFirst().beforeRevision());
  }

  private static void checkRow(RangeRequest request, long revision, long viewRevision) {
    RevisionOrder.createRowCheck(request, viewRevision, RANGES)
        .accept(new StoredRow(new byte[1], new byte[0], revision, revision, 1));
  }
}
