package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.state.EtcdDeletionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An etcd delete that takes no revision reaches the next commit, and stops only a revert. */
class EtcdDeletionTest {
  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextCommitOfAnotherLeaderRecordsTheDeletionOnce(boolean restartsFromCheckpoint) {
    submitDeletions(List.of("ann", "ann"));
    leader.commitAll();
    if (restartsFromCheckpoint) {
      leader.restartFromCheckpoint();
    } else {
      leader.changeLeader(0);
    }

    assertThat(commitOtherRow()).isEqualTo(2);
    assertThat(listRecordedRanges()).containsExactly(toRange("ann"));
    leader.changeLeader(0);
    commitOtherRow();
    assertThat(listRecordedRanges()).isEmpty();
  }

  @Test
  void onlyARevertOfTheDeletedKeyIsRerun() {
    submitDeletions(List.of("ann"));

    beginRestore(1, "ann").expectFailure(ErrorCode.REVISION_TOO_OLD);
    assertThat(listRecordedRanges()).containsExactly(toRange("ann"));
    beginRestore(1, "ann").expectFailure(ErrorCode.REVISION_TOO_OLD);
    assertThat(beginRestore(1, "bob").expectCommit()).isEqualTo(3);
    session.beginTransactionAt(1).readKey("ann").putRow("other", "1").expectCommit();
    beginRestore(2, "ann").expectCommit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertIsRerunIfTheLeaderDoesNotHaveTheDeletion(boolean isLeaderNew) {
    submitDeletions(List.of("ann"));
    commitOtherRow();
    if (isLeaderNew) {
      leader.changeLeader(0);
    } else {
      submitDeletions(createKeys(50_000));
    }

    beginRestore(1, "ann").expectFailure(ErrorCode.REVISION_TOO_OLD);
    beginRestore(leader.getView().getRevision(), "ann").expectCommit();
  }

  @Test
  void recordedRangesAreBoundedAndEncloseEveryDeletion() {
    List<String> keys = createKeys(8000);
    submitDeletions(keys);
    submitDeletions(List.of("z".repeat(1 << 20)));
    leader.commitAll();
    leader.changeLeader(0);
    commitOtherRow();

    assertThat(leader.getLastBatch().getBytes().length).isLessThan(EtcdDeletionSet.MAX_BYTES);
    List<KeyRange> ranges = listRecordedRanges();
    assertThat(keys)
        .allMatch(key -> ranges.stream().anyMatch(range -> range.encloses(toRange(key))));
  }

  @Test
  void mergedRangesSpanNoOtherTable() {
    submitDeletions(List.of("cache/1"));
    submitDeletions(createKeys(20_000));
    commitOtherRow();

    assertThat(listRecordedRanges())
        .isNotEmpty()
        .noneMatch(range -> range.encloses(toRange("grants/ann")));
  }

  @Test
  void leaderContinuesAfterLargeBatchesWithoutCommits() {
    List<String> keys = createKeys(1000);
    submitDeletions(keys.subList(0, 500));
    leader.commitAll();
    leader.advanceTime(Duration.ofSeconds(5));
    submitDeletions(keys.subList(500, 1000));
    leader.commitAll();

    assertThat(commitOtherRow()).isEqualTo(2);
  }

  private void submitDeletions(List<String> keys) {
    Procedure<Boolean> procedure =
        draft -> {
          keys.forEach(key -> draft.addEtcdDeletedRange(toRange(key)));
          return true;
        };
    var _ = leader.getPipeline().submitProcedure(0, 0, procedure);
    leader.advanceTime(Duration.ZERO);
  }

  /** A revert reads the empty key, which stands for all range deletions. */
  private TestTransaction beginRestore(long readRevision, String key) {
    return session.beginTransactionAt(readRevision).readKey("").readKey(key).putRow(key, "1");
  }

  private long commitOtherRow() {
    return session.beginTransaction().putRow("other", "1").expectCommit();
  }

  private List<KeyRange> listRecordedRanges() {
    List<KeyRange> ranges = new ArrayList<>();
    ChangeCursor cursor = leader.getLastBatch().openCursor();
    assertThat(cursor.nextCommit()).isTrue();
    while (cursor.nextChange() && cursor.getType() == ChangeType.ETCD_DELETION) {
      ranges.add(cursor.copyEtcdDeletion().range());
    }
    return ranges;
  }

  private static List<String> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj("sessions/%09d"::formatted).toList();
  }

  private static KeyRange toRange(String key) {
    return KeyRange.ofKey(Keys.fromString(key));
  }
}
