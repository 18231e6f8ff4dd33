package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.PrefixEntry.Kind;
import io.revmirror.engine.model.PrefixEntry.Status;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.validation.CommitException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PrefixCatalogTest {
  private static final PrefixEntry FIRST = createEntry("a/", 1);
  private static final PrefixEntry SECOND = createEntry("b/", 2);

  @AutoClose private final TestLeader leader = new TestLeader(TestLeader.CONFIG);

  @Test
  void entriesAreSortedReplacedAndDropped() {
    var _ = commitEntry(SECOND);
    var _ = commitEntry(createEntry("a/", 5));
    long revision = commitEntry(FIRST).resultNow();

    assertThat(getPrefixes().entries()).containsExactly(FIRST, SECOND);
    assertThat(commitEntry(FIRST)).isCompletedWithValue(revision);

    leader.changeLeader(0);
    var _ = commitEntry(PrefixEntry.ofDropped(Kind.KEYSPACE, FIRST.prefix()));
    assertThat(getPrefixes().entries()).containsExactly(SECOND);
  }

  @Test
  void manifestHasTheEntriesInADefinitionThatTheLastReleaseIgnores() {
    var _ = commitEntry(FIRST);
    new TestSession(leader).createIndex(IndexSpec.of("index", "", IndexField.ofJson("/a")));
    var _ = commitEntry(SECOND);
    IndexCatalog catalog = leader.getView().getCatalog();
    ByteWriter writer = new ByteWriter();
    catalog.writeTreesTo(writer);

    assertThat(catalog.prefixes().entries()).containsExactly(FIRST, SECOND);
    assertThat(IndexCatalog.readTreesFrom(new ByteReader(writer.toByteArray()))).isEqualTo(catalog);
    assertThat(IndexCatalog.readFrom(new ByteReader(writer.toByteArray())).definitions())
        .filteredOn(definition -> !IndexTrees.isNullTreeId(definition.id()))
        .isEqualTo(catalog.definitions());
  }

  @Test
  void entryBeyondTheSizeLimitIsRefused() {
    Throwable error = commitEntry(createEntry("a/", PrefixCatalog.MAX_BYTES)).exceptionNow();

    assertThat(((CommitException) error).getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(getPrefixes().entries()).isEmpty();
  }

  private static PrefixEntry createEntry(String prefix, int payloadBytes) {
    return new PrefixEntry(
        Kind.KEYSPACE, Keys.fromString(prefix), Status.BUILDING, new byte[payloadBytes]);
  }

  private CompletableFuture<Long> commitEntry(PrefixEntry entry) {
    CompletableFuture<Long> revision = leader.getPipeline().proposePrefixEntry(_ -> entry);
    leader.commitAll();
    assertThat(revision).isDone();
    return revision;
  }

  private PrefixCatalog getPrefixes() {
    return leader.getView().getCatalog().prefixes();
  }
}
