package io.revmirror.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.revmirror.engine.Engine;
import io.revmirror.engine.KeyShape;
import io.revmirror.engine.RandomHistory;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.store.OffHeapEngine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Damaged input is rejected with a {@link MalformedDataException} or loads the original content.
 * Most cases recompute the checksums, so that the damage reaches the decoders.
 */
class SnapshotFuzzTest {
  private static final int SEED_COUNT = 3000;
  private static final int MANIFEST_BODY_OFFSET = 5;

  private final RandomHistory history = new RandomHistory(1, KeyShape.RANDOM_BINARY, 200);
  private final EncodedSnapshot original = createSnapshot();

  @Test
  void everyFlippedBitAndTruncationOfAManifestIsRejected() {
    byte[] bytes = original.manifest().encode();
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      byte[] flipped = bytes.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, bit / Byte.SIZE))) {
        assertThatThrownBy(() -> SnapshotManifest.decode(damaged))
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void mutatedManifestWithAValidChecksum() {
    assertRejectedOrExact(
        random -> {
          byte[] bytes = original.manifest().encode();
          bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
          CRC32C checksum = new CRC32C();
          checksum.update(bytes, MANIFEST_BODY_OFFSET, bytes.length - MANIFEST_BODY_OFFSET);
          ByteBuffer.wrap(bytes).putInt(1, (int) checksum.getValue());
          SnapshotManifest manifest = SnapshotManifest.decode(bytes);
          return new EncodedSnapshot(manifest, original.chunks());
        });
  }

  @Test
  void mutatedEntriesWithAValidHash() {
    assertRejectedOrExact(
        random -> {
          int index = random.nextInt(original.chunks().size());
          int rawBytes = original.manifest().chunks().get(index).rawBytes();
          byte[] raw = mutateBytes(Zstd.decompress(original.chunks().get(index), rawBytes), random);
          return replaceChunk(index, Zstd.compress(raw), raw.length);
        });
  }

  @Test
  void mutatedZstdFrameWithAValidHash() {
    assertRejectedOrExact(
        random -> {
          int index = random.nextInt(original.chunks().size());
          int rawBytes = original.manifest().chunks().get(index).rawBytes();
          return replaceChunk(index, mutateBytes(original.chunks().get(index), random), rawBytes);
        });
  }

  private void assertRejectedOrExact(Function<SplittableRandom, EncodedSnapshot> mutation) {
    int rejectedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        assertLoadsOriginalContent(mutation.apply(new SplittableRandom(seed)));
      } catch (MalformedDataException e) {
        rejectedCount++;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(rejectedCount).isGreaterThan(SEED_COUNT / 2);
  }

  /**
   * A manifest with a higher revision and a matching checksum is valid, so it sets the revision.
   */
  private void assertLoadsOriginalContent(EncodedSnapshot snapshot) {
    try (Engine loaded = snapshot.loadEngine()) {
      assertThat(loaded.getRevision()).isEqualTo(snapshot.manifest().revision());
      history.getModel().assertContentMatches(loaded.getWriterView());
    }
  }

  private EncodedSnapshot createSnapshot() {
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      List.of(1, 3).forEach(history::commitCreateIndex);
      for (int keyNumber = 0; keyNumber < 100; keyNumber++) {
        history.commitPut(keyNumber, keyNumber % 5);
      }
      history.publishTo(engine);
      return EncodedSnapshot.writeSnapshot(engine, 2000);
    }
  }

  private EncodedSnapshot replaceChunk(int index, byte[] chunk, int rawBytes) {
    SnapshotManifest manifest = original.manifest();
    List<ChunkDescriptor> descriptors = new ArrayList<>(manifest.chunks());
    ChunkDescriptor old = descriptors.get(index);
    byte[] sha256 = Sha256.computeHash(chunk);
    descriptors.set(
        index, new ChunkDescriptor(old.space(), old.entryCount(), rawBytes, chunk.length, sha256));
    List<byte[]> chunks = new ArrayList<>(original.chunks());
    chunks.set(index, chunk);
    return new EncodedSnapshot(
        new SnapshotManifest(
            manifest.clusterId(),
            manifest.revision(),
            manifest.historyHash(),
            manifest.digest(),
            manifest.catalog(),
            descriptors,
            manifest.attachment()),
        chunks);
  }

  private static byte[] mutateBytes(byte[] bytes, SplittableRandom random) {
    int length = random.nextInt(10) == 0 ? 1 + random.nextInt(bytes.length + 8) : bytes.length;
    byte[] mutated = Arrays.copyOf(bytes, length);
    mutated[random.nextInt(length)] = (byte) random.nextInt();
    return mutated;
  }
}
