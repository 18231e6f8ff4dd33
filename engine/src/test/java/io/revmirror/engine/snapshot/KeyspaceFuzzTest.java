package io.revmirror.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.Mutations;
import io.revmirror.engine.batch.BatchSlicer;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.store.OffHeapEngine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the formats of keyspaces and recomputes their checksums, to reach the decoders. */
class KeyspaceFuzzTest {
  private static final Scope SCOPE = Scope.of("a/", "b/x/");
  private static final int MANIFEST_BODY_OFFSET = 5;

  private final KeyspaceHistory history = new KeyspaceHistory(3);
  @AutoClose private final Engine node = OffHeapEngine.createEmpty(1, 0);
  private final EncodedSnapshot checkpoint;

  KeyspaceFuzzTest() {
    while (!node.getWriterView().getCatalog().prefixes().getKeyspaces().hasPrefixes(SCOPE)
        || writeSnapshot().manifest().keyspaceTable().localCopyCount() == 0) {
      node.apply(history.createRandomBatch());
      node.publish();
    }
    checkpoint = writeSnapshot();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mutatedManifestIsRejectedOrLoadsTheSameRows(boolean isSelection) {
    EncodedSnapshot original = isSelection ? selectScope() : checkpoint;
    List<Object> expectedRows = loadRows(original);
    assertThat(expectedRows).isNotEmpty();

    Mutations.assertRejectedOrAccepted(
        original.manifest().encode(),
        bytes -> {
          if (bytes.length > MANIFEST_BODY_OFFSET) {
            CRC32C checksum = new CRC32C();
            checksum.update(bytes, MANIFEST_BODY_OFFSET, bytes.length - MANIFEST_BODY_OFFSET);
            ByteBuffer.wrap(bytes).putInt(1, (int) checksum.getValue());
          }
          SnapshotManifest manifest = SnapshotManifest.decode(bytes);
          if (manifest.getChunkCount() == original.chunks().size()) {
            assertThat(loadRows(new EncodedSnapshot(manifest, original.chunks())))
                .isEqualTo(expectedRows);
          }
        });
  }

  @Test
  void mutatedScopedBatchIsRejectedOrLeavesAConsistentEngine() {
    EncodedSnapshot selection = selectScope();
    ChangeBatch projection =
        BatchSlicer.EMPTY
            .withCatalog(node.getWriterView().getCatalog())
            .projectBatch(history.createRowBatch(10), SCOPE);

    Mutations.assertRejectedOrAccepted(
        projection.getBytes(),
        bytes -> {
          int length = bytes.length - Long.BYTES;
          if (length > 0) {
            ByteBuffer.wrap(bytes)
                .putLong(length, Hashing.xxh3_64().hashBytesToLong(bytes, 0, length));
          }
          ChangeBatch batch = ChangeBatch.decode(bytes);
          readChanges(batch);
          if (batch.getBaseRevision() == projection.getBaseRevision()
              && batch.getBaseHistoryHash() == projection.getBaseHistoryHash()) {
            try (Engine mirror = selection.loadEngine()) {
              mirror.apply(batch);
              EngineView view = mirror.getWriterView();
              assertThat(view.getRevision()).isGreaterThanOrEqualTo(batch.getBaseRevision());
              assertThat(view.getDigest()).isEqualTo(view.recomputeDigest());
            }
          }
        });
  }

  private static void readChanges(ChangeBatch batch) {
    ChangeCursor cursor = batch.openCursor();
    while (cursor.nextCommit()) {
      var _ = cursor.getOrigin();
      while (cursor.nextChange()) {
        assertThat(cursor.getType()).isNotNull();
      }
    }
  }

  private EncodedSnapshot writeSnapshot() {
    return EncodedSnapshot.writeSnapshot(node, 600);
  }

  private EncodedSnapshot selectScope() {
    return checkpoint.selectChunks(new ChunkLayout(checkpoint.manifest()).selectScope(SCOPE));
  }

  private static List<Object> loadRows(EncodedSnapshot snapshot) {
    try (Engine engine = snapshot.loadEngine()) {
      List<Object> rows = new ArrayList<>();
      engine.getWriterView().scanRows(KeyRange.ALL, false, rows::add);
      return rows;
    }
  }
}
