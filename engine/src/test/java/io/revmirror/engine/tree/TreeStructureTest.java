package io.revmirror.engine.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.reclaim.GarbageKind;
import io.revmirror.engine.reclaim.PinTable;
import io.revmirror.engine.reclaim.Reclaimer;
import io.revmirror.engine.row.RowIdTable;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.row.RowVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks what no read shows: the fields that only prefetching uses, and each block's lifetime. */
class TreeStructureTest {
  private static final byte[] ROW_KEY = {1};
  private static final int INDEX_KEY_BYTES = 40;

  @AutoClose("freeAllRegions")
  private final BlockAllocator allocator = new BlockAllocator();

  @AutoClose("freeAllRegions")
  private final BlockAllocator otherAllocator = new BlockAllocator();

  private final Reclaimer reclaimer = new Reclaimer(otherAllocator, new PinTable());
  private final RowIdTable rowIds = new RowIdTable(otherAllocator, reclaimer, 0);
  private final NodeStore nodes = new NodeStore(allocator, reclaimer);
  private final TreeRoots roots = new TreeRoots();
  private final TreeEditor editor = new TreeEditor(roots, nodes, rowIds, _ -> {});
  private final int tree = roots.addTree(nodes.createEmptyTree());
  private final int rowId = rowIds.allocateRowId();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<byte[]> indexKeys = new ArrayList<>();

  @BeforeEach
  void createRow() {
    RowSlice row = new RowSlice(ROW_KEY, 0, ROW_KEY.length, 0, 0, 1, 1, 1);
    rowIds.setNewestVersion(
        rowId, RowVersion.createVersion(otherAllocator, row, null, 0, rowId, NativeMemory.NULL));
  }

  @Test
  void editsKeepBranchesConsistentAndLeakNoBlock() {
    for (int memberCount : new int[] {30_000, 2000, 20_000, 30, 0, 5000}) {
      resizeTree(memberCount);
      assertConsistentTree();
    }
    reclaimer.retireBlock(GarbageKind.SUBTREE, roots.removeTree(tree));
    reclaimAll();
    assertThat(allocator.getAllocatedBytes()).isZero();
  }

  @Test
  void relocationMovesNodesAndSeparators() {
    resizeTree(200_000);
    resizeTree(20_000);
    assertThat(TreeNode.getHeight(roots.getRoot(tree))).isGreaterThanOrEqualTo(3);
    assertThat(allocator.tryBeginEvacuation(0)).isTrue();
    while (allocator.withdrawFreeBlocks()) {}

    TreeRelocator relocator = new TreeRelocator(allocator, nodes, roots);
    while (relocator.relocateNextNodes()) {
      resizeTree(indexKeys.size() + random.nextInt(-3, 4));
    }

    assertConsistentTree();
  }

  private void resizeTree(int memberCount) {
    while (indexKeys.size() != memberCount) {
      boolean isInsertion = indexKeys.size() < memberCount;
      byte[] indexKey = isInsertion ? addRandomKey() : removeRandomKey();
      byte[] position = Keys.concat(indexKey, ROW_KEY);
      editor.queueMemberEdit(
          tree, isInsertion, rowId, position, INDEX_KEY_BYTES, ROW_KEY.length, INDEX_KEY_BYTES, 0);
      if (random.nextInt(100) == 0) {
        reclaimAll();
      }
    }
    reclaimAll();
  }

  private byte[] addRandomKey() {
    indexKeys.add(new byte[INDEX_KEY_BYTES]);
    random.nextBytes(indexKeys.getLast());
    return indexKeys.getLast();
  }

  private byte[] removeRandomKey() {
    Collections.swap(indexKeys, random.nextInt(indexKeys.size()), indexKeys.size() - 1);
    return indexKeys.removeLast();
  }

  private void reclaimAll() {
    editor.applyQueuedEdits();
    do {
      reclaimer.advanceEpoch();
    } while (reclaimer.runStep(this::disposeGarbage, 0));
  }

  private void disposeGarbage(GarbageKind kind, long block) {
    if (kind == GarbageKind.SUBTREE) {
      nodes.disposeSubtree(block);
    } else {
      allocator.freeBlock(block);
    }
  }

  private void assertConsistentTree() {
    reclaimAll();
    long root = roots.getRoot(tree);
    assertThat(verifySubtree(root)).isEqualTo(allocator.getAllocatedBytes());
    TreeCursor cursor = TreeCursor.openAtRank(root, 0);
    assertThat(cursor.getRemainingCount()).isEqualTo(indexKeys.size());
    indexKeys.sort(Keys.ORDER);
    for (int rank = 0; rank < indexKeys.size(); rank++) {
      cursor.nextRowId();
      assertThat(cursor.getIndexKey()).isEqualTo(indexKeys.get(rank));
      assertThat(TreeSearch.countMembersBelow(root, Position.of(indexKeys.get(rank)), rowIds))
          .isEqualTo(rank);
    }
  }

  /** Returns the size of the subtree's blocks. */
  private long verifySubtree(long node) {
    long totalBytes = verifyBlock(node);
    if (TreeNode.isLeaf(node)) {
      return totalBytes;
    }
    int childCount = TreeNode.getEntryCount(node);
    assertThat(childCount).isBetween(2, Branch.MAX_CHILD_COUNT);
    assertThat(Branch.getMemberCount(node)).isEqualTo(Branch.countMembersBefore(node, childCount));
    for (int entry = 0; entry < childCount; entry++) {
      long child = Branch.getChild(node, entry);
      assertThat(Branch.getChildMemberCount(node, entry)).isEqualTo(TreeNode.getMemberCount(child));
      if (!TreeNode.isLeaf(child)) {
        assertThat(Branch.getChildSeparators(node, entry)).isEqualTo(Branch.getSeparators(child));
      }
      totalBytes += verifySubtree(child);
    }
    return totalBytes + verifyBlock(Branch.getSeparators(node));
  }

  private long verifyBlock(long block) {
    assertThat(allocator.isEvacuating(block)).isFalse();
    return BlockAllocator.getBlockBytes(block);
  }
}
