package io.revmirror.engine.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.KeyShape;
import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.reclaim.PinTable;
import io.revmirror.engine.reclaim.Reclaimer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Grows and shrinks a {@link RowHashTable} and a {@link RowIdTable}. */
class RowTablesTest {
  @AutoClose("freeAllRegions")
  private final BlockAllocator allocator = new BlockAllocator();

  @AutoClose("freeAllRegions")
  private final BlockAllocator rowAllocator = new BlockAllocator();

  private final Reclaimer reclaimer = new Reclaimer(rowAllocator, new PinTable());
  private final RowHashTable hashTable = new RowHashTable(allocator, reclaimer, 0);
  private final RowIdTable rowIds = new RowIdTable(allocator, reclaimer, 0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Long> versions = new ArrayList<>();
  private int keyCount;

  @Test
  void tablesFollowTheRowCountAndFreeBlocksOnlyThroughTheReclaimer() {
    for (int rowCount : new int[] {60_000, 6000, 30_000, 100, 70_000, 20_000, 0, 5000}) {
      while (versions.size() != rowCount) {
        long allocatedBytes = allocator.getAllocatedBytes();
        if (versions.isEmpty() || (versions.size() < rowCount) == (random.nextInt(5) > 0)) {
          addRow();
        } else {
          removeRandomRow();
        }
        assertThat(allocator.getAllocatedBytes()).isGreaterThanOrEqualTo(allocatedBytes);
      }
      do {
        reclaimer.advanceEpoch();
      } while (reclaimer.runStep((_, block) -> allocator.freeBlock(block), 0));

      versions.forEach(this::assertLinked);
      assertThat(allocator.getAllocatedBytes()).isLessThan(45L * rowCount + (200 << 10));
      assertThat(rowIds.getRowIdLimit()).isLessThan(75_000);
    }
  }

  private void addRow() {
    byte[] key = KeyShape.DECIMAL.createKey(keyCount++);
    int rowId = rowIds.allocateRowId();
    RowSlice row = new RowSlice(key, 0, key.length, 0, 0, 1, 1, 1);
    long version = RowVersion.createVersion(rowAllocator, row, null, 0, rowId, NativeMemory.NULL);
    rowIds.setNewestVersion(rowId, version);
    hashTable.insertVersion(hashTable.hashKeyOf(version), version);
    versions.add(version);
  }

  private void removeRandomRow() {
    Collections.swap(versions, random.nextInt(versions.size()), versions.size() - 1);
    long version = versions.removeLast();
    hashTable.removeVersion(hashTable.hashKeyOf(version), version);
    rowIds.freeRowId(RowVersion.getRowId(version));
    assertThat(findByKey(version)).isEqualTo(NativeMemory.NULL);
    assertThat(rowIds.findNewestVersion(RowVersion.getRowId(version))).isEqualTo(NativeMemory.NULL);
  }

  private void assertLinked(long version) {
    assertThat(findByKey(version)).isEqualTo(version);
    assertThat(rowIds.getNewestVersion(RowVersion.getRowId(version))).isEqualTo(version);
  }

  private long findByKey(long version) {
    byte[] key = RowVersion.copyKey(version);
    return hashTable.findNewestVersion(
        RowHashTable.hashKey(key, 0, key.length), key, 0, key.length);
  }
}
