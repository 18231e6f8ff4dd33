package io.revmirror.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredRangesTest {
  /** Revisions 11 to 20 become 101 to 110, and the restored cluster starts at 1000. */
  @ParameterizedTest
  @CsvSource({"15, 15", "100, 15", "103, 1002", "110, 15"})
  void restoreCompletesOnlyARenumberingThatTheBackupHoldsInPart(
      long backupRevision, long expectedRevision) {
    List<SkippedRange> ranges =
        RestoredRanges.listRanges(
            List.of(SkippedRange.ofRecovery(10, 20, 100, true)), backupRevision, 1000);

    assertThat(SkippedRange.renumberRevision(15, ranges)).isEqualTo(expectedRevision);
  }
}
