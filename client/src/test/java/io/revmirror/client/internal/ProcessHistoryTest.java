package io.revmirror.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.ProcessHistory.ClusterState;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.ClusterHistory.Epoch;
import io.revmirror.protocol.read.SkippedRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessHistoryTest {
  private static final UUID FIRST_ID = new UUID(0, 1);
  private static final UUID SECOND_ID = new UUID(0, 2);
  private static final ClusterHistory FIRST_EPOCH = ClusterHistory.EMPTY.withEpoch(new Epoch(1, 1));

  private final ProcessHistory process = new ProcessHistory();
  private final ClusterState first = process.getClusterState(FIRST_ID);
  private final ClusterState second = process.getClusterState(SECOND_ID);

  /** A node's state: the unique id of each of its commits, from revision 1. */
  private record Copy(ClusterHistory history, List<Long> commitIds) {}

  /** Each copy continues a random earlier one, under the same or a new leader. */
  @Test
  void cachedPositionBindsItsClusterAndItsPredecessorsButNoOtherSuccessor() {
    UUID firstId = new UUID(9, 1);
    UUID recoveredId = new UUID(9, 2);
    ClusterHistory first = ClusterHistory.EMPTY.withEpoch(new ClusterHistory.Epoch(7, 1));
    ClusterHistory recovered = first.createSuccessor(firstId, new SkippedRange(5, 1000));
    ProcessHistory restarted = createRestartedProcess(recoveredId, recovered, 1005);

    assertThat(restarted.getClusterState(firstId).getRequiredRevision()).isEqualTo(1005);
    assertThat(restarted.getClusterState(recoveredId).getRequiredRevision()).isEqualTo(1005);
    assertThat(
            restarted
                .getClusterState(new UUID(9, 3))
                .tryRecordRevision(
                    recovered.createSuccessor(recoveredId, new SkippedRange(1001, 2000)), 2000))
        .isTrue();
  }

  @Test
  void cachedPositionWhoseEpochsTheStoreHasDroppedBoundsOnlyTheRevision() {
    UUID clusterId = new UUID(9, 1);
    ClusterHistory cached = ClusterHistory.EMPTY.withEpoch(new ClusterHistory.Epoch(7, 1));
    ClusterHistory current = cached;
    for (int index = 0; index < ClusterHistory.MAX_EPOCH_COUNT; index++) {
      current = current.withEpoch(new ClusterHistory.Epoch(100 + index, 10 + index));
    }

    assertThat(
            createRestartedProcess(clusterId, cached, 5)
                .getClusterState(clusterId)
                .findConflict(current))
        .isNull();
    assertThat(
            createRestartedProcess(clusterId, current, 2000)
                .getClusterState(clusterId)
                .findConflict(cached.withEpoch(new ClusterHistory.Epoch(8, 5))))
        .contains("cache directory");
  }

  private static ProcessHistory createRestartedProcess(
      UUID clusterId, ClusterHistory history, long revision) {
    Path directory = Path.of("cache");
    ProcessHistory restarted = new ProcessHistory();
    restarted.setCachedPosition(
        directory,
        new CachedPosition(directory, new StreamPosition(clusterId, history, revision), false));
    return restarted;
  }

  @Test
  void acceptsExactlyTheRevisionsThatAgreeWithTheSeenCommits() {
    Random random = new Random(1);
    for (int run = 0; run < 300; run++) {
      ClusterState state = new ProcessHistory().getClusterState(FIRST_ID);
      List<Copy> copies = new ArrayList<>(List.of(new Copy(ClusterHistory.EMPTY, List.of())));
      List<Long> seenIds = List.of();
      for (int step = 0; step < 30; step++) {
        int baseIndex = Math.max(0, copies.size() - 1 - random.nextInt(4));
        Copy base = copies.get(baseIndex);
        boolean hasSameLeader =
            baseIndex > 0 && baseIndex == copies.size() - 1 && random.nextBoolean();
        List<Long> commitIds = new ArrayList<>(base.commitIds());
        commitIds.add(random.nextLong());
        copies.add(
            new Copy(
                hasSameLeader
                    ? base.history()
                    : base.history()
                        .withEpoch(new Epoch(random.nextLong(), base.commitIds().size())),
                commitIds));

        Copy sender = copies.get(random.nextInt(copies.size()));
        int revision = sender.commitIds().size();
        int commonCount = Math.min(revision, seenIds.size());
        boolean isConsistent =
            sender.commitIds().subList(0, commonCount).equals(seenIds.subList(0, commonCount));
        assertThat(state.tryRecordRevision(sender.history(), revision)).isEqualTo(isConsistent);
        seenIds = isConsistent && revision > seenIds.size() ? sender.commitIds() : seenIds;
      }
    }
  }

  @Test
  void clustersOfOneProcessAreIndependent() {
    assertThat(first.tryRecordRevision(FIRST_EPOCH, 100)).isTrue();
    first.raiseMinReadRevision(100);

    assertThat(second.tryRecordRevision(ClusterHistory.EMPTY.withEpoch(new Epoch(2, 1)), 2))
        .isTrue();
    assertThat(second.getMinReadRevision()).isZero();
  }

  /** The recovered log ends at revision 5, and was known to be committed up to revision 3. */
  @ParameterizedTest
  @CsvSource({"5, false, true", "6, false, false", "3, true, true", "4, true, false"})
  void successorMustHaveKeptTheSeenCommit(
      long seenRevision, boolean hasSeenLostLeader, boolean isKept) {
    ClusterHistory seen = hasSeenLostLeader ? FIRST_EPOCH.withEpoch(new Epoch(2, 3)) : FIRST_EPOCH;
    assertThat(first.tryRecordRevision(seen, seenRevision)).isTrue();

    assertThat(second.tryRecordRevision(createSuccessor(FIRST_EPOCH), 1000)).isEqualTo(isKept);
    assertThat(first.tryRecordRevision(seen, 7)).as("a late reply").isEqualTo(!isKept);
    assertThat(first.getMinReadRevision()).isEqualTo(isKept ? 1000 : 0);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void unconfirmedRevisionWithoutAnEpochIsNotKept(long seenRevision, boolean isKept) {
    assertThat(first.tryRecordRevision(ClusterHistory.EMPTY, seenRevision)).isTrue();

    assertThat(second.tryRecordRevision(createSuccessor(ClusterHistory.EMPTY), 1000))
        .isEqualTo(isKept);
  }

  /** Both clusters were recovered from the first, which has no commit that either lacks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondSuccessorOfAClusterMustHaveTheSeenCommitsOfTheFirst(boolean hasSeenCommit) {
    assertThat(first.tryRecordRevision(FIRST_EPOCH, 3)).isTrue();
    ClusterHistory secondHistory = createSuccessor(FIRST_EPOCH);
    assertThat(second.tryRecordRevision(secondHistory, hasSeenCommit ? 1001 : 0)).isTrue();
    ClusterState third = process.getClusterState(new UUID(0, 3));
    ClusterHistory thirdHistory = createSuccessor(FIRST_EPOCH, 2000);

    assertThat(third.tryRecordRevision(thirdHistory, 2000)).isEqualTo(!hasSeenCommit);
    assertThat(second.tryRecordRevision(secondHistory, 1002)).isEqualTo(hasSeenCommit);
  }

  @Test
  void idleProcessOutlastsTheRetainedEpochsOnlyIfItIsConnected() {
    assertThat(first.tryRecordRevision(FIRST_EPOCH, 2)).isTrue();
    assertThat(second.tryRecordRevision(FIRST_EPOCH, 2)).isTrue();

    ClusterHistory history = FIRST_EPOCH;
    for (int count = 1; count <= ClusterHistory.MAX_EPOCH_COUNT; count++) {
      assertThat(second.findConflict(history)).isNull();
      history = history.withEpoch(new Epoch(count, count + 1));
      assertThat(first.tryRecordRevision(history, 0)).isTrue();
    }

    assertThat(history.epochs()).hasSize(ClusterHistory.MAX_EPOCH_COUNT);
    assertThat(second.findConflict(history)).contains("cannot confirm revision 2");
  }

  private static ClusterHistory createSuccessor(ClusterHistory kept) {
    return createSuccessor(kept, 1000);
  }

  private static ClusterHistory createSuccessor(ClusterHistory kept, long firstRevision) {
    return kept.createSuccessor(
        FIRST_ID, new SkippedRange(5, firstRevision, new SkippedRange.Tail(3, 0, 0, false)));
  }
}
