package io.revmirror.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.DriftingHistory;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ModelState;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.store.CodedSection;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.engine.store.StateExporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The snapshots of a cache directory, whose values stay coded. */
class CodedSnapshotTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final int CHUNK_BYTES = 8 << 10;

  private record CodedSnapshot(SnapshotManifest manifest, List<byte[]> chunks, byte[] section) {
    Engine loadEngine() {
      CodedSection codedSection = CodedSection.readFrom(new ByteReader(section));
      try (SnapshotLoader loader =
          new SnapshotLoader(manifest, CompressionPolicy.NONE, codedSection)) {
        for (int index = chunks.size() - 1; index >= 0; index--) {
          loader.loadChunk(index, chunks.get(index));
        }
        return loader.finish();
      }
    }
  }

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final DriftingHistory history = new DriftingHistory(1);
  private Path path;

  @BeforeEach
  void writeRows(@TempDir Path directory) {
    path = directory.resolve("mirror.snapshot");
    engine.compressValues(DriftingHistory.POLICY, Runnable::run);
    runSteps(engine, 3);
  }

  @Test
  void loadedEngineHasTheTablesAndContinuesTheHistory() throws IOException {
    runSteps(engine, 200);
    writeFile();

    try (Engine loaded = loadFile(CompressionPolicy.NONE)) {
      history.getModel().assertMatches(loaded.getWriterView());
      assertThat(loaded.getMemoryUsage().symbolTableCount()).isGreaterThan(10);

      loaded.compressValues(DriftingHistory.POLICY, Runnable::run);
      runSteps(loaded, 600);
      history.getModel().assertMatches(loaded.getWriterView());
    }
  }

  @Test
  void snapshotIsExactWhileItsRowsAreRecodedWithNewerTables() {
    runSteps(engine, 400);
    ModelState expected = history.getModel().copyState();

    CodedSnapshot snapshot = writeSnapshot(() -> runSteps(engine, 5));

    try (Engine loaded = snapshot.loadEngine()) {
      expected.assertMatches(loaded.getWriterView());
    }
  }

  @Test
  void damagedFileIsRefused() throws IOException {
    writeFile();
    byte[] original = Files.readAllBytes(path);
    SplittableRandom random = new SplittableRandom(1);

    for (int count = 0; count < 1000; count++) {
      // The tables are at the end of the file.
      int range = count % 2 == 0 ? original.length : original.length / 10;
      int index = original.length - 1 - random.nextInt(range);
      byte[] damaged = count % 10 == 0 ? Arrays.copyOf(original, index) : original.clone();
      if (damaged.length > index) {
        damaged[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      Files.write(path, damaged);

      assertThatThrownBy(() -> loadFile(CompressionPolicy.NONE).close(), "byte %d", index)
          .isInstanceOf(MalformedDataException.class);
    }
  }

  /** Such a file does not arise from damage, so its values may differ, but reading it is safe. */
  @Test
  void mutationWithValidChecksumsIsRefusedOrReadable() {
    CodedSnapshot original = writeSnapshot(() -> {});
    SplittableRandom random = new SplittableRandom(1);
    List<String> errors = new ArrayList<>();

    for (int count = 0; count < 2000; count++) {
      CodedSnapshot mutated =
          count % 2 == 0 ? mutateSection(original, random) : mutateChunk(original, random);
      try (Engine loaded = mutated.loadEngine()) {
        long _ = loaded.getWriterView().recomputeDigest();
      } catch (MalformedDataException e) {
        errors.add(e.getMessage());
      }
    }

    for (String cause : List.of("a symbol has", "no symbol table", "decodedLength", "shares")) {
      assertThat(errors).anyMatch(message -> message.contains(cause), cause);
    }
  }

  @Test
  void cacheIsNotTakenForABackup() {
    writeFile();

    assertThatThrownBy(() -> SnapshotFile.open(new LocalDisk(), path))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("the cache of a mirror");
  }

  @Test
  void cacheOfAnEarlierReleaseIsCompressedWhileItLoads() throws IOException {
    try (EngineView view = engine.openView()) {
      SnapshotFileWriter.writeView(new LocalDisk(), path, view, CLUSTER_ID, Runnable::run, 1)
          .join();
    }

    try (Engine loaded = loadFile(DriftingHistory.POLICY)) {
      history.getModel().assertMatches(loaded.getWriterView());
      assertThat(loaded.getMemoryUsage().symbolTableCount()).isPositive();
    }
  }

  @Test
  void cacheWithoutTablesIsCompressedOnlyFromTheMinimumSize() throws IOException {
    try (Engine uncoded = EncodedSnapshot.copyEngine(engine)) {
      writeFile(uncoded);
    }

    for (long minDataBytes : List.of(1L << 10, 1L << 20)) {
      try (Engine loaded = loadFile(new CompressionPolicy(1024, minDataBytes))) {
        history.getModel().assertMatches(loaded.getWriterView());
        assertThat(loaded.getMemoryUsage().symbolTableCount() > 0).isEqualTo(minDataBytes == 1024);
      }
    }
  }

  @Test
  void cacheWithTablesStaysCompressedBelowTheMinimumSize() throws IOException {
    CompressionPolicy policy = new CompressionPolicy(1024, Long.MAX_VALUE);
    writeFile();

    try (Engine loaded = loadFile(policy)) {
      loaded.compressValues(policy, Runnable::run);
      int tableCount = loaded.getMemoryUsage().symbolTableCount();
      runSteps(loaded, 50);

      assertThat(loaded.getMemoryUsage().symbolTableCount()).isGreaterThan(tableCount);
      history.getModel().assertMatches(loaded.getWriterView());
    }
  }

  @Test
  void entriesThatLackTheDigestOfTheViewAreNotWritten() {
    StateExporter exporter = new StateExporter(engine.getWriterView());
    exporter.createReleaser().run();

    assertThatThrownBy(() -> exporter.createCodedSection(Map.of(0, 1L)))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("have digest 0000000000000001");
  }

  private void runSteps(Engine target, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      history.publishStep(target);
      target.reclaimMemory();
    }
  }

  private void writeFile() {
    writeFile(engine);
  }

  private void writeFile(Engine source) {
    try (EngineView view = source.openView()) {
      SnapshotFileWriter.writeView(
              () -> SnapshotFileWriter.createUnlocked(new LocalDisk(), path),
              () -> new SnapshotWriter(view, CHUNK_BYTES, () -> false, true),
              CLUSTER_ID,
              new byte[0],
              Runnable::run,
              1)
          .join();
    }
  }

  private Engine loadFile(CompressionPolicy policy) throws IOException {
    try (SnapshotFile file = SnapshotFile.openCache(new LocalDisk(), path)) {
      return file.loadEngine(Runnable::run, 1, policy).join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }

  private CodedSnapshot writeSnapshot(Runnable beforeChunk) {
    try (EngineView view = engine.openView();
        SnapshotWriter writer = new SnapshotWriter(view, CHUNK_BYTES, () -> false, true)) {
      List<byte[]> chunks = new ArrayList<>();
      for (var chunk = writer.nextChunk(); chunk != null; chunk = writer.nextChunk()) {
        beforeChunk.run();
        chunks.add(chunk.encode());
      }
      ByteWriter section = new ByteWriter();
      writer.createCodedSection().writeTo(section);
      return new CodedSnapshot(
          writer.finish(CLUSTER_ID, new byte[0]), chunks, section.toByteArray());
    }
  }

  private static CodedSnapshot mutateSection(CodedSnapshot snapshot, SplittableRandom random) {
    byte[] body = new ByteReader(snapshot.section).readBytes();
    body[random.nextInt(body.length)] = (byte) random.nextInt();
    ByteWriter section = new ByteWriter().writeBytes(body).writeRaw(Sha256.computeHash(body));
    return new CodedSnapshot(snapshot.manifest, snapshot.chunks, section.toByteArray());
  }

  private static CodedSnapshot mutateChunk(CodedSnapshot snapshot, SplittableRandom random) {
    int index = random.nextInt(snapshot.chunks.size());
    byte[] chunk = snapshot.chunks.get(index).clone();
    chunk[random.nextInt(chunk.length)] = (byte) random.nextInt();
    List<byte[]> chunks = new ArrayList<>(snapshot.chunks);
    chunks.set(index, chunk);
    SnapshotManifest old = snapshot.manifest;
    List<ChunkDescriptor> descriptors = new ArrayList<>(old.chunks());
    ChunkDescriptor descriptor = descriptors.get(index);
    descriptors.set(
        index,
        new ChunkDescriptor(
            descriptor.space(),
            descriptor.entryCount(),
            descriptor.rawBytes(),
            chunk.length,
            ChunkDescriptor.computeHash(chunk, chunk.length, true)));
    SnapshotManifest manifest =
        new SnapshotManifest(
            CLUSTER_ID,
            old.revision(),
            old.historyHash(),
            old.digest(),
            old.catalog(),
            descriptors,
            old.attachment());
    return new CodedSnapshot(manifest, chunks, snapshot.section);
  }
}
