package io.revmirror.engine.snapshot;

import static io.revmirror.engine.snapshot.EncodedSnapshot.writeSnapshot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.KeyShape;
import io.revmirror.engine.ModelState;
import io.revmirror.engine.RandomHistory;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.snapshot.SnapshotWriter.PendingChunk;
import io.revmirror.engine.store.OffHeapEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotRoundTripTest {
  @AutoClose private final Engine source = OffHeapEngine.createEmpty(1, 0);

  @ParameterizedTest(name = "seed {0}, {1}, chunks of {2} bytes")
  @CsvSource({
    "1,DECIMAL,1048576",
    "2,LONG_COMMON_PREFIX,50000",
    "3,RANDOM_BINARY,300",
    "4,NESTED_PREFIXES,9000"
  })
  void loadedEngineFollowsTheSourceAndWritesIdenticalChunks(
      long seed, KeyShape keyShape, int chunkBytes) {
    RandomHistory history = populateSource(seed, keyShape, 100);
    try (Engine loaded = writeSnapshot(source, chunkBytes).loadEngine()) {
      history.getModel().assertMatches(loaded.getWriterView());
      for (int step = 0; step < 100; step++) {
        history.commitRandomChanges(200, 0.6);
        ChangeBatch batch = history.takeBatch();
        for (Engine engine : List.of(source, loaded)) {
          engine.apply(batch);
          engine.publish();
        }
      }
      history.getModel().assertMatches(loaded.getWriterView());
      assertThat(writeSnapshot(loaded, chunkBytes).manifest())
          .isEqualTo(writeSnapshot(source, chunkBytes).manifest());
    }
  }

  @Test
  void snapshotShowsItsRevisionWhileWritesContinue() {
    RandomHistory history = populateSource(5, KeyShape.DECIMAL, 30);
    ModelState expected = history.getModel().copyState();
    List<byte[]> chunks = new ArrayList<>();
    try (EngineView view = source.openView();
        SnapshotWriter writer = new SnapshotWriter(view, 4000)) {
      for (PendingChunk chunk = writer.nextChunk(); chunk != null; chunk = writer.nextChunk()) {
        history.commitRandomChanges(300, 0.5);
        history.publishTo(source);
        chunks.add(chunk.encode());
      }
      SnapshotManifest manifest = writer.finish(new UUID(0, 0), new byte[0]);
      try (Engine loaded = new EncodedSnapshot(manifest, chunks).loadEngine()) {
        expected.assertMatches(loaded.openView());
      }
    }
  }

  @Test
  void emptyStoreHasNoChunks() {
    RandomHistory history = populateSource(6, KeyShape.DECIMAL, 0);
    EncodedSnapshot snapshot = writeSnapshot(source, 1000);
    assertThat(snapshot.chunks()).isEmpty();
    try (Engine loaded = snapshot.loadEngine()) {
      assertThat(loaded.getWriterView().getCatalog().definitions()).hasSize(3);
      history.commitRandomChanges(50, 0);
      history.publishTo(loaded);
      history.getModel().assertMatches(loaded.openView());
    }
  }

  @Test
  void rowsAtTheSizeLimitsSurvive() {
    RandomHistory history = populateSource(7, KeyShape.DECIMAL, 1);
    history.commitPut(new byte[Limits.MAX_KEY_BYTES], new byte[Limits.MAX_VALUE_BYTES]);
    history.commitPut(new byte[0], new byte[0]);
    for (int keyNumber = 0; keyNumber < 5; keyNumber++) {
      history.commitPut(keyNumber, Limits.MAX_VALUE_BYTES - 100 * keyNumber);
    }
    history.publishTo(source);
    try (Engine loaded = writeSnapshot(source, 1 << 20).loadEngine()) {
      history.getModel().assertMatches(loaded.openView());
    }
  }

  @Test
  void damagedChunkCanBeRetriedAndRepeatedChunkIsIgnored() {
    RandomHistory history = populateSource(8, KeyShape.DECIMAL, 3);
    EncodedSnapshot snapshot = writeSnapshot(source, 5000);
    SnapshotLoader loader = new SnapshotLoader(snapshot.manifest());
    byte[] damaged = snapshot.chunks().getFirst().clone();
    damaged[damaged.length / 2] ^= 1;
    assertThatThrownBy(() -> loader.loadChunk(0, damaged))
        .isInstanceOf(MalformedDataException.class);
    for (int index = 0; index < snapshot.chunks().size(); index++) {
      assertThatIllegalStateException().isThrownBy(loader::finish);
      loader.loadChunk(index, snapshot.chunks().get(index));
      loader.loadChunk(index, snapshot.chunks().get(index));
    }
    try (Engine loaded = loader.finish()) {
      loader.close();
      history.getModel().assertMatches(loaded.openView());
    }
  }

  @Test
  void closedLoaderRefusesChunks() {
    populateSource(9, KeyShape.DECIMAL, 1);
    EncodedSnapshot snapshot = writeSnapshot(source, 5000);
    SnapshotLoader loader = new SnapshotLoader(snapshot.manifest());
    loader.close();
    assertThatIllegalStateException()
        .isThrownBy(() -> loader.loadChunk(0, snapshot.chunks().getFirst()));
  }

  private RandomHistory populateSource(long seed, KeyShape keyShape, int commitCount) {
    RandomHistory history = new RandomHistory(seed, keyShape, 8000);
    List.of(1, 2, 3).forEach(history::commitCreateIndex);
    for (int count = 0; count < commitCount; count++) {
      history.commitRandomChanges(200, 0.1);
    }
    history.publishTo(source);
    return history;
  }
}
