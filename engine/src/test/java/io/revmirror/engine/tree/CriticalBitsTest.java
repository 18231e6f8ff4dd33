package io.revmirror.engine.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.KeyShape;
import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.reclaim.PinTable;
import io.revmirror.engine.reclaim.Reclaimer;
import io.revmirror.engine.row.RowIdTable;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.row.RowVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the order of a tree with a model, and its annotations with their definition. */
class CriticalBitsTest {
  private static final int KEY_COUNT = 6000;
  private static final int LARGE_ROW_ID = 1 << 26;
  private static final byte[] NO_INDEX_KEY = {};

  @AutoClose("freeAllRegions")
  private final BlockAllocator allocator = new BlockAllocator();

  private final Reclaimer reclaimer = new Reclaimer(allocator, new PinTable());
  private final RowIdTable rowIds = new RowIdTable(allocator, reclaimer, 0);
  private final NodeStore nodes = new NodeStore(allocator, reclaimer);
  private final TreeRoots roots = new TreeRoots();
  private final int tree = roots.addTree(nodes.createEmptyTree());
  private final SplittableRandom random = new SplittableRandom(1);
  private final TreeMap<byte[], Integer> rowIdsByKey = new TreeMap<>(Keys.ORDER);
  private final TreeMap<byte[], Integer> rowIdsByPosition = new TreeMap<>(Keys.ORDER);
  private int redundantEditCount;
  private int expectedRedundantEditCount;
  private final TreeEditor editor = new TreeEditor(roots, nodes, rowIds, _ -> redundantEditCount++);

  static Stream<Arguments> listKeysAndRunCounts() {
    Map<String, IntFunction<byte[]>> shapes = new TreeMap<>();
    for (KeyShape shape : KeyShape.values()) {
      shapes.put(shape.name(), shape::createKey);
    }
    shapes.put("hashed", number -> Keys.fromString("rows/" + createHash(number)));
    shapes.put(
        "clusters with equal words",
        number -> Keys.fromString(createHash(number / 20) + "/sessions/" + createHash(number)));
    shapes.put(
        "tables of any size",
        number -> Keys.fromString(Integer.highestOneBit(number) + "/table/" + createHash(number)));
    shapes.put(
        "trailing zeros",
        number -> Arrays.copyOf(Keys.fromString("rows/" + number / 12), 8 + number % 12));
    return shapes.entrySet().stream()
        .flatMap(
            shape ->
                Stream.of(1, 15, 1000)
                    .map(runCount -> Arguments.of(shape.getKey(), runCount, shape.getValue())));
  }

  @ParameterizedTest(name = "{0}, {1} runs")
  @MethodSource("listKeysAndRunCounts")
  void editsAndSearchesMatchTheModel(String name, int runCount, IntFunction<byte[]> createKey) {
    int annotatedLeafCount = 0;
    for (int round = 0; round < 60; round++) {
      double insertionProbability = round / 20 == 1 ? 0.05 : 0.85;
      int firstNumber = random.nextInt(KEY_COUNT - 400);
      int step = random.nextInt(-1, 2);
      for (int count = 0; count < 400; count++) {
        int number =
            step == 0 ? random.nextInt(KEY_COUNT) : firstNumber + (step > 0 ? count : 400 - count);
        byte[] indexKey = runCount == 1 ? NO_INDEX_KEY : createIndexKey(number % runCount);
        queueEdit(indexKey, createKey.apply(number), random.nextDouble() < insertionProbability);
      }
      editor.applyQueuedEdits();
      reclaimer.advanceEpoch();
      assertOrder();
      assertSearches();
      annotatedLeafCount += verifyAnnotations(roots.getRoot(tree));
    }
    assertThat(redundantEditCount).isEqualTo(expectedRedundantEditCount);
    assertThat(annotatedLeafCount).isPositive();
  }

  @ParameterizedTest(name = "in a new run: {0}")
  @ValueSource(booleans = {false, true})
  void largeRowIdRemovesTheAnnotationsOfItsLeaf(boolean isNewRun) {
    for (int number = 0; number < 150; number++) {
      queueEdit(createIndexKey(0), KeyShape.DECIMAL.createKey(number), true);
    }
    editor.applyQueuedEdits();
    assertThat(verifyAnnotations(roots.getRoot(tree))).isEqualTo(2);
    byte[] key = KeyShape.DECIMAL.createKey(150);
    rowIdsByKey.put(key, LARGE_ROW_ID);

    queueEdit(createIndexKey(isNewRun ? 1 : 0), key, true);
    editor.applyQueuedEdits();
    new CriticalBits(rowIds).annotateLeaf(Branch.getChild(roots.getRoot(tree), 1));

    assertThat(verifyAnnotations(roots.getRoot(tree))).isEqualTo(1);
    assertOrder();
  }

  private void queueEdit(byte[] indexKey, byte[] key, boolean isInsertion) {
    int rowId = rowIdsByKey.computeIfAbsent(key, this::createRow);
    byte[] position = Keys.concat(indexKey, key);
    Integer previous =
        isInsertion ? rowIdsByPosition.put(position, rowId) : rowIdsByPosition.remove(position);
    expectedRedundantEditCount += (previous != null) == isInsertion ? 1 : 0;
    editor.queueMemberEdit(
        tree, isInsertion, rowId, position, indexKey.length, key.length, indexKey.length, 0);
  }

  private int createRow(byte[] key) {
    int rowId = rowIds.allocateRowId();
    RowSlice row = new RowSlice(key, 0, key.length, 0, 0, 1, 1, 1);
    rowIds.setNewestVersion(
        rowId, RowVersion.createVersion(allocator, row, null, 0, rowId, NativeMemory.NULL));
    return rowId;
  }

  private void assertOrder() {
    TreeCursor cursor = TreeCursor.openAtRank(roots.getRoot(tree), 0);
    assertThat(IntStream.generate(cursor::nextRowId).limit(cursor.getRemainingCount()).toArray())
        .isEqualTo(rowIdsByPosition.values().stream().mapToInt(Integer::intValue).toArray());
  }

  /** Searches for positions that are truncated, and then extended by arbitrary bytes. */
  private void assertSearches() {
    List<byte[]> positions = new ArrayList<>(rowIdsByPosition.keySet());
    for (int count = 0; count < 200 && !positions.isEmpty(); count++) {
      byte[] member = positions.get(random.nextInt(positions.size()));
      byte[] suffix = new byte[random.nextInt(3)];
      random.nextBytes(suffix);
      int length = Math.max(0, member.length - random.nextInt(1 << random.nextInt(6)));
      byte[] position = Keys.concat(Arrays.copyOf(member, length), suffix);
      int index = Collections.binarySearch(positions, position, Keys.ORDER);
      assertThat(TreeSearch.countMembersBelow(roots.getRoot(tree), Position.of(position), rowIds))
          .isEqualTo(index < 0 ? -index - 1 : index);
    }
  }

  /** Returns the number of annotated leaves in the subtree of {@code node}. */
  private int verifyAnnotations(long node) {
    int entryCount = TreeNode.getEntryCount(node);
    if (!TreeNode.isLeaf(node)) {
      return IntStream.range(0, entryCount)
          .map(entry -> verifyAnnotations(Branch.getChild(node, entry)))
          .sum();
    }
    int windowOffset = TreeNode.getWindowOffset(node);
    if (windowOffset == CriticalBits.NO_WINDOW) {
      return 0;
    }
    for (int run = 0; run < entryCount; run++) {
      int toRank = Leaf.getFirstRank(node, run + 1);
      for (int rank = Leaf.getFirstRank(node, run) + 1; rank < toRank; rank++) {
        int expected =
            computeExpectedBit(copyKey(node, rank - 1), copyKey(node, rank), windowOffset);
        if (CriticalBits.getCriticalBit(Leaf.getPayloadAddress(node), rank) != expected) {
          throw new AssertionError("rank %d lacks critical bit %d".formatted(rank, expected));
        }
      }
    }
    return 1;
  }

  /** Returns -1 if the keys differ before {@code windowOffset}. */
  private static int computeExpectedBit(byte[] key, byte[] nextKey, int windowOffset) {
    if (Arrays.mismatch(key, nextKey) < windowOffset) {
      return -1;
    }
    byte[] padded = Arrays.copyOf(key, windowOffset + 7);
    byte[] nextPadded = Arrays.copyOf(nextKey, windowOffset + 7);
    int index = Arrays.mismatch(padded, nextPadded);
    return index < 0
        ? CriticalBits.EQUAL_WORDS
        : 8 * (7 - index + windowOffset)
            + 31
            - Integer.numberOfLeadingZeros((padded[index] ^ nextPadded[index]) & 0xFF);
  }

  private byte[] copyKey(long leaf, int rank) {
    return RowVersion.copyKey(rowIds.getNewestVersion(Leaf.getRowId(leaf, rank)));
  }

  private static byte[] createIndexKey(int number) {
    return new byte[] {(byte) (number >>> Byte.SIZE), (byte) number};
  }

  private static String createHash(int number) {
    return HexFormat.of().toHexDigits(number * 0x9E3779B9);
  }
}
