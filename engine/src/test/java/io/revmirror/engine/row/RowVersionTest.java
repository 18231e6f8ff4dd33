package io.revmirror.engine.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.compress.TableLearner;
import io.revmirror.engine.compress.TableRegistry;
import io.revmirror.engine.compress.ValueEncoder;
import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.model.StoredRow;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowVersionTest {
  private static final long HIGHEST_ADDRESS = (1L << 48) - Long.BYTES;

  /** Frees blocks at random, so that versions also land in blocks larger than they asked for. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void fieldsOfEveryWidthAreReadBack(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    BlockAllocator allocator = new BlockAllocator();
    TableRegistry tables = new TableRegistry();
    TableLearner learner = new TableLearner(tables);
    learner.setPolicy(new CompressionPolicy(16 << 10), Runnable::run);
    ValueEncoder encoder = new ValueEncoder(learner);
    int codedCount = 0;
    long[] blocks = new long[100];
    Arrays.setAll(blocks, allocator::allocateBlock);
    for (int step = 0; step < 100_000; step++) {
      byte[] data = new byte[random.nextInt(random.nextBoolean() ? 100 : 1200)];
      int byteMask = random.nextBoolean() ? -1 : 3;
      for (int index = 0; index < data.length; index++) {
        data[index] = (byte) (random.nextInt() & byteMask);
      }
      int keyLength = random.nextInt(data.length + 1);
      RowSlice row =
          new RowSlice(
              data,
              0,
              keyLength,
              keyLength,
              data.length - keyLength,
              nextNumber(random),
              nextNumber(random),
              nextNumber(random));
      long version =
          RowVersion.createVersion(
              allocator, row, row.encodeValue(encoder), ~step, step, HIGHEST_ADDRESS);
      if (random.nextBoolean()) {
        long original = version;
        version = RowVersion.copyVersion(allocator, original);
        allocator.freeBlock(original);
      }

      assertThat(RowVersion.copyRow(version, RowVersion.copyKey(version), tables))
          .isEqualTo(
              new StoredRow(
                  Arrays.copyOf(data, keyLength),
                  Arrays.copyOfRange(data, keyLength, data.length),
                  row.createRevision(),
                  row.modRevision(),
                  row.version()));
      assertThat(RowVersion.hasDigestTerm(version)).isEqualTo(row.valueLength() >= 512);
      if (RowVersion.hasDigestTerm(version)) {
        assertThat(RowVersion.getDigestTerm(version)).isEqualTo(~step);
      }
      assertThat(RowVersion.isPresent(version)).isTrue();
      assertThat(RowVersion.getRowId(version)).isEqualTo(step);
      assertThat(VersionHeader.getPreviousVersion(version)).isEqualTo(HIGHEST_ADDRESS);

      codedCount += RowVersion.getTableId(version) == TableRegistry.NO_TABLE ? 0 : 1;
      int index = random.nextInt(blocks.length);
      allocator.freeBlock(blocks[index]);
      blocks[index] = version;
    }
    allocator.freeAllRegions();
    assertThat(codedCount).isBetween(20_000, 60_000);
  }

  private static long nextNumber(SplittableRandom random) {
    return random.nextLong(1L << Math.min(RowVersion.MAX_NUMBER_BITS, random.nextInt(100)));
  }
}
