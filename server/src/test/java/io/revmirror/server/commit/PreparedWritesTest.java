package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.IndexVerifier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each last request is prepared on a view that lacks the uncommitted requests before it. */
class PreparedWritesTest {
  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);
  private final TestSession session = new TestSession(leader);

  @Test
  void insertIsCreatedAtItsFinalRevisionAndUpdateKeepsItsCreateRevision() {
    long createRevision = session.beginTransaction().putRow("old", "").expectCommit();
    var _ = session.beginTransaction().putRow("other", "").submit();
    long revision = session.beginTransaction().putRow("old", "").putRow("new", "").expectCommit();

    assertRow("old", createRevision, revision, 2);
    assertRow("new", revision, revision, 1);
  }

  @Test
  void deleteOfAKeyThatWasAbsentInTheViewRemovesAPendingInsert() {
    var _ = session.beginTransaction().putRow("a", "").submit();
    session.beginTransaction().deleteRow("a").expectCommit();

    assertThat(leader.getValue("a")).isNull();
  }

  @Test
  void writeMaintainsAnIndexThatReplacedAnotherAfterTheView() {
    session.createIndex(IndexSpec.of("index", "", IndexField.ofJson("/first")));
    IndexSpec replacement = IndexSpec.of("index", "", IndexField.ofJson("/second"));
    var _ = session.beginTransaction().addWrite(new Write.DropIndex("index")).submit();
    var _ = session.beginTransaction().addWrite(new Write.CreateIndex(replacement)).submit();
    session.beginTransaction().putRow("a", "{'second':'x'}").expectCommit();

    assertThat(leader.getView().countIndex(2, KeyRange.ALL)).isEqualTo(1);
    assertThat(IndexVerifier.findMismatches(leader.getView())).isEmpty();
  }

  private void assertRow(String key, long createRevision, long modRevision, long version) {
    byte[] rawKey = Keys.fromString(key);
    assertThat(leader.getView().getRow(rawKey))
        .isEqualTo(new StoredRow(rawKey, new byte[0], createRevision, modRevision, version));
  }
}
