package io.revmirror.engine.snapshot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.BatchSlicer;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.batch.ScopedChain;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.model.WiderIndexMarker;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica of a scope equals the projection of a full one, and receives nothing else. */
class KeyspaceModelTest {
  private static final int CHUNK_BYTES = 600;
  private static final List<Scope> SCOPES =
      List.of(Scope.of("a/"), Scope.of("b/x/"), Scope.of("a/", "a0", "b/y/"));

  private final List<ChangeBatch> log = new ArrayList<>();
  private final List<PartialReplica> replicas = new ArrayList<>();

  /** The expected content of each scope after each batch, read from the full engine. */
  private final Map<Scope, Map<Long, List<Object>>> contentsByScope = new HashMap<>();

  private Engine node = OffHeapEngine.createEmpty(1, 0);
  private BatchSlicer slicer = BatchSlicer.EMPTY;

  @AfterEach
  void closeEngines() {
    node.close();
    replicas.forEach(replica -> replica.engine.close());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void replicasFollowTheirScopes(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    KeyspaceHistory history = new KeyspaceHistory(seed);
    node.trackKeyspaces();
    int verifiedDigestCount = 0;
    for (int step = 0; step < 400; step++) {
      applyBatch(history.createRandomBatch());
      if (random.nextInt(12) == 0) {
        writeCheckpoint(/* restartsNode= */ random.nextBoolean());
      }
      for (PartialReplica replica : replicas) {
        // A replica that lags meets indexes that the node has dropped since.
        if (slicer.getKeyspaces().hasPrefixes(replica.scope) && random.nextInt(6) == 0) {
          replica.catchUp();
          var digest = node.getWriterView().findDigest(replica.scope);
          if (digest.isPresent()) {
            assertThat(replica.engine.getWriterView().getDigest()).isEqualTo(digest.getAsLong());
            verifiedDigestCount++;
          }
        }
      }
    }
    assertThat(verifiedDigestCount).isGreaterThan(20);
  }

  @Test
  void digestOfANewKeyspaceIsKnownOnceAnyEarlierViewHasBeenExported() {
    KeyspaceHistory history = new KeyspaceHistory(1);
    Scope scope = Scope.of("a/");
    node.trackKeyspaces();
    applyBatch(history.createRowBatch(30));
    applyBatch(history.createKeyspaceBatch("a/"));
    try (EngineView earlier = node.openView();
        SnapshotWriter writer = new SnapshotWriter(earlier)) {
      applyBatch(history.createRowBatch(30));
      assertThat(node.getWriterView().findDigest(scope)).isEmpty();

      assertThat(writer.nextChunk()).isNotNull();
    }
    EngineView view = node.getWriterView();
    assertThat(view.findDigest(scope)).hasValue(view.recomputeDigest(scope));
  }

  @Test
  void engineThatDoesNotTrackKeyspacesReportsNoOutdatedDigest() {
    KeyspaceHistory history = new KeyspaceHistory(1);
    applyBatch(history.createKeyspaceBatch("a/"));
    try (Engine mirror = EncodedSnapshot.copyEngine(node)) {
      mirror.apply(history.createRowBatch(30));

      assertThat(mirror.getWriterView().findDigest(Scope.of("a/"))).isEmpty();
      assertThatThrownBy(mirror::trackKeyspaces).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void selectionDoesNotDependOnTheRowsBeforeItsKeyspace() {
    SnapshotManifest first = selectKeyspaceAfter(/* precedingRowCount= */ 0);
    SnapshotManifest second = selectKeyspaceAfter(/* precedingRowCount= */ 300);

    assertThat(second.chunks()).hasSize(2).isEqualTo(first.chunks());
    assertThat(second.keyspaceTable().sections()).isEqualTo(first.keyspaceTable().sections());
    assertThat(List.of(second.getChunkId(0), second.getChunkId(1)))
        .allMatch(chunkId -> chunkId >= KeyspaceTable.MIN_CHUNK_ID);
  }

  @Test
  void anyDamagedByteOfAScopedBatchIsDetected() {
    KeyspaceHistory history = new KeyspaceHistory(1);
    applyBatch(history.createKeyspaceBatch("a/"));
    byte[] bytes = slicer.projectBatch(history.createRowBatch(10), Scope.of("a/")).getBytes();

    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] damaged = bytes.clone();
      damaged[offset] ^= 0x10;
      assertThatThrownBy(() -> ChangeBatch.decode(damaged))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void scopesThatMeetTheSameChangesShareOneProjection() {
    KeyspaceHistory history = new KeyspaceHistory(1);
    applyBatch(history.createKeyspaceBatch("a/"));
    applyBatch(history.createKeyspaceBatch("idle/"));
    ChangeBatch batch = history.createRowBatch(30);

    assertThat(slicer.projectBatch(batch, Scope.of("idle/"))).isNull();
    assertThat(slicer.projectBatch(batch, Scope.of("a/", "idle/")))
        .isNotNull()
        .isSameAs(slicer.projectBatch(batch, Scope.of("a/")));
  }

  /** Most indexes have been dropped by the time that their batches are projected. */
  @Test
  void replayHasOnlyTheEntriesOfInnerIndexesAndTheDropsOfOverlappingOnes() {
    KeyspaceHistory history = new KeyspaceHistory(2);
    Scope scope = Scope.of("a/");
    IntStream.range(0, 200).forEach(_ -> applyBatch(history.createRandomBatch()));
    if (!slicer.getKeyspaces().hasPrefixes(scope)) {
      applyBatch(history.createKeyspaceBatch("a/"));
    }
    Set<String> entryPrefixes = new HashSet<>();
    Set<String> dropPrefixes = new HashSet<>();
    for (ChangeBatch batch : log) {
      assertThat(slicer.hasUnknownIndex(batch)).isFalse();
      ChangeBatch projection = slicer.projectBatch(batch, scope);
      ChangeCursor cursor = projection == null ? null : projection.openCursor();
      while (cursor != null && cursor.nextCommit()) {
        while (cursor.nextChange()) {
          if (cursor.getType() == ChangeType.ADD_INDEX_ENTRY
              || cursor.getType() == ChangeType.DROP_INDEX) {
            (cursor.getType() == ChangeType.DROP_INDEX ? dropPrefixes : entryPrefixes)
                .add(Keys.toDisplayString(history.getIndexPrefix(cursor.getIndexId())));
          }
        }
      }
    }
    assertThat(entryPrefixes).containsOnly("a/", "a/1");
    assertThat(dropPrefixes).containsOnly("", "a", "a/", "a/1");
  }

  private static SnapshotManifest selectKeyspaceAfter(int precedingRowCount) {
    byte[] key = Keys.fromString("own/1");
    ChangeBatchBuilder builder =
        new ChangeBatchBuilder(1, 0)
            .beginCommit(TransactionId.NONE)
            .putPrefixEntry(PrefixEntry.ofKeyspace(Keys.fromString("own/")))
            .endCommit()
            .beginCommit(TransactionId.NONE)
            .putIndex(
                IndexDefinition.ofReady(1, IndexSpec.of("own", "own/", IndexField.ofJson("/a"))))
            .putRow(key, new byte[1], 3, 1)
            .addIndexEntry(1, new byte[] {1}, key);
    for (int index = 0; index < precedingRowCount; index++) {
      builder.putRow(Keys.fromString("other/" + index), new byte[1], 3, 1);
    }
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      engine.apply(builder.endCommit().build());
      engine.publish();
      return new ChunkLayout(EncodedSnapshot.writeSnapshot(engine, CHUNK_BYTES).manifest())
          .selectScope(Scope.of("own/"));
    }
  }

  private void applyBatch(ChangeBatch batch) {
    node.apply(batch);
    node.publish();
    log.add(batch);
    slicer = slicer.withCatalog(node.getWriterView().getCatalog());
    for (Scope scope : SCOPES) {
      contentsByScope
          .computeIfAbsent(scope, _ -> new HashMap<>())
          .put(batch.getRevision(), readContent(node.getWriterView(), scope));
    }
  }

  private void writeCheckpoint(boolean restartsNode) {
    EncodedSnapshot snapshot = EncodedSnapshot.writeSnapshot(node, CHUNK_BYTES);
    if (restartsNode) {
      node.close();
      node = snapshot.loadEngine();
      node.trackKeyspaces();
    }
    // This is what a mirror of 0.5.0 loads.
    try (Engine copy =
        snapshot.selectChunks(snapshot.manifest().withoutKeyspaceTable()).loadEngine()) {
      assertThat(copy.getWriterView().getDigest()).isEqualTo(node.getWriterView().getDigest());
    }
    for (Scope scope : SCOPES) {
      if (slicer.getKeyspaces().hasPrefixes(scope)) {
        assertThat(node.getWriterView().findDigest(scope))
            .hasValue(node.getWriterView().recomputeDigest(scope));
        if (replicas.size() == 6) {
          replicas.removeFirst().engine.close();
        }
        replicas.add(new PartialReplica(snapshot, scope));
      }
    }
  }

  private static List<Object> readContent(EngineView view, Scope scope) {
    List<Object> content = new ArrayList<>();
    scope
        .getPrefixes()
        .forEach(prefix -> view.scanRows(KeyRange.ofPrefix(prefix), false, content::add));
    for (IndexDefinition index : view.getCatalog().definitions()) {
      if (scope.containsIndex(index.spec())) {
        content.add(index);
        view.scanIndex(
            index.id(),
            KeyRange.ALL,
            false,
            (indexKey, row) -> content.add(Keys.toDisplayString(Keys.concat(indexKey, row.key()))));
      } else if (scope.getPrefixes().stream().anyMatch(index.spec()::coversKey)) {
        content.add(WiderIndexMarker.createMarker(index));
      }
    }
    return content;
  }

  private final class PartialReplica {
    final Scope scope;
    final Engine engine;
    private final ScopedChain chain;
    private int nextLogIndex = log.size();

    PartialReplica(EncodedSnapshot source, Scope scope) {
      this.scope = scope;
      byte[] encoded = new ChunkLayout(source.manifest()).selectScope(scope).encode();
      assertHasNoSecret(encoded);
      engine = source.selectChunks(SnapshotManifest.decode(encoded)).loadEngine();
      chain = new ScopedChain(scope, engine.getRevision(), this::receiveBatch);
      assertEqualsProjection();
    }

    void catchUp() {
      while (nextLogIndex < log.size()) {
        chain.addBatch(log.get(nextLogIndex++), slicer);
      }
      chain.advanceOutput();
      assertThat(engine.getRevision()).isEqualTo(node.getRevision());
      assertThat(engine.getWriterView().getHistoryHash())
          .isEqualTo(HistoryHashMask.maskHash(node.getWriterView().getHistoryHash()))
          .isNotEqualTo(node.getWriterView().getHistoryHash());
    }

    private void receiveBatch(ChangeBatch sent) {
      assertHasNoSecret(sent.getBytes());
      ChangeBatch batch = ChangeBatch.decode(sent.getBytes());
      ChangeCursor cursor = batch.openCursor();
      while (cursor.nextCommit()) {
        while (cursor.nextChange()) {
          if (cursor.isRowChange()) {
            assertThat(cursor.getTransactionId().sequence()).isEqualTo(cursor.getRevision());
            assertThat(cursor.getOrigin().orElseThrow().reason())
                .isEqualTo("commit " + cursor.getRevision());
          }
        }
      }
      engine.apply(batch);
      engine.publish();
      assertEqualsProjection();
    }

    private void assertEqualsProjection() {
      EngineView view = engine.getWriterView();
      assertThat(view.getRowCount())
          .isEqualTo(
              scope.getPrefixes().stream()
                  .mapToLong(prefix -> view.countRows(KeyRange.ofPrefix(prefix)))
                  .sum());
      assertThat(view.getCatalog().definitions())
          .allMatch(index -> !scope.findOverlappingPrefixes(index.spec().keyPrefix()).isEmpty());
      assertThat(readContent(view, scope))
          .isEqualTo(contentsByScope.get(scope).get(view.getRevision()));
      assertThat(view.getCatalog().prefixes().entries()).isEmpty();
    }

    private static void assertHasNoSecret(byte[] bytes) {
      assertThat(new String(bytes, ISO_8859_1)).doesNotContain(KeyspaceHistory.SECRET);
    }
  }
}
