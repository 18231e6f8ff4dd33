package io.revmirror.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RestoredClusterIdTest {
  private static final long TIME_MILLIS = 1_800_000_000_000L;

  private final SnapshotManifest backup = createManifest(500);
  private final UUID clusterId = RestoredClusterId.generateId(backup, TIME_MILLIS, new Random(1));

  @Test
  void secondRestoreOfOneBackupStartsAboveTheFirst() {
    UUID laterId = RestoredClusterId.generateId(backup, TIME_MILLIS + 1000, new Random(1));
    assertThat(RestoredClusterId.getFirstRevision(laterId, backup))
        .isEqualTo(RestoredClusterId.getFirstRevision(clusterId, backup) + 1_000_000)
        .isLessThan(1L << 53);
  }

  @Test
  void refusesTheIdOfAnotherBackupOrOfTheOldCluster() {
    assertThatThrownBy(() -> RestoredClusterId.getFirstRevision(clusterId, createManifest(501)))
        .hasMessageContaining("this backup");
    assertThatThrownBy(
            () ->
                RestoredClusterId.getFirstRevision(
                    clusterId, backup.withAttachment(new byte[] {1})))
        .hasMessageContaining("this backup");
    assertThatThrownBy(() -> RestoredClusterId.getFirstRevision(backup.clusterId(), backup))
        .hasMessageContaining("this backup");
  }

  @Test
  void refusesAClockThatIsBehindTheBackup() {
    assertThatThrownBy(() -> RestoredClusterId.generateId(backup, 5000, new Random(1)))
        .hasMessageContaining("system clock");
    SnapshotManifest laterBackup = createManifest(2000 * TIME_MILLIS);
    assertThatThrownBy(() -> RestoredClusterId.generateId(laterBackup, TIME_MILLIS, new Random(1)))
        .hasMessageContaining("system clock");
  }

  @Test
  void startsAboveAGivenRevisionThatIsAheadOfTheClock() {
    SnapshotManifest laterBackup = createManifest(2000 * TIME_MILLIS);
    long usedRevision = laterBackup.revision() + 5999;
    UUID id =
        RestoredClusterId.generateIdAbove(laterBackup, usedRevision, TIME_MILLIS, new Random(1));
    assertThat(RestoredClusterId.getFirstRevision(id, laterBackup)).isEqualTo(usedRevision + 1);
  }

  /** Nothing in the backup shows that it has been restored before. */
  @Test
  void secondRestoreWithASlowClockStartsAboveTheFirst() {
    UUID laterId = RestoredClusterId.generateId(backup, TIME_MILLIS - 1000, new Random(1));
    ExpectedFailure.assertFails(
        "to be greater than",
        () ->
            assertThat(RestoredClusterId.getFirstRevision(laterId, backup))
                .isGreaterThan(RestoredClusterId.getFirstRevision(clusterId, backup)));
  }

  private static SnapshotManifest createManifest(long revision) {
    return new SnapshotManifest(
        new UUID(1, 2), revision, 3, 4, IndexCatalog.EMPTY, List.of(), new byte[0]);
  }
}
