package io.revmirror.client.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.internal.read.SourceView;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.RetryTiming;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionBufferTest {
  private static final int ROW_COUNT = 4000;

  /** Rows without indexes. It counts the members that scans visit. */
  private static final class CountingView implements SourceView {
    final NavigableSet<byte[]> keys = new TreeSet<>(Keys.ORDER);
    long visitCount;

    @Override
    public void scanMembers(
        int space,
        KeyRange range,
        boolean reverse,
        long limit,
        boolean keysOnly,
        IndexEntryVisitor visitor) {
      NavigableSet<byte[]> selected = WrittenRows.selectRange(keys, range);
      Iterator<byte[]> iterator = reverse ? selected.descendingIterator() : selected.iterator();
      for (long index = 0; index < limit && iterator.hasNext(); index++) {
        visitCount++;
        visitor.visitEntry(NO_INDEX_KEY, getRow(iterator.next()));
      }
    }

    @Override
    public StoredRow getRow(byte[] key) {
      return new StoredRow(key, key, 1, 1, 1);
    }

    @Override
    public long countMembers(int space, KeyRange range) {
      return keys.size();
    }

    @Override
    public long getRevision() {
      return 1;
    }

    @Override
    public UUID getClusterId() {
      return new UUID(0, 0);
    }

    @Override
    public IndexCatalog getCatalog() {
      return IndexCatalog.EMPTY;
    }

    @Override
    public void checkStaleness() {}

    @Override
    public void close() {}
  }

  @Test
  void scanIsRecordedThroughTheRowAtWhichItsVisitorThrows() {
    CountingView view = new CountingView();
    view.keys.addAll(List.of(Keys.fromString("a"), Keys.fromString("b")));
    IndexEntryVisitor visitor =
        (_, _) -> {
          throw new ArithmeticException();
        };
    try (TransactionBuffer buffer = new TransactionBuffer(() -> view)) {
      assertThatThrownBy(
              () -> buffer.scanMembers(Keys.ROW_SPACE, KeyRange.ALL, false, 2, false, visitor))
          .isInstanceOf(ArithmeticException.class);

      assertThat(buffer.buildPayload(RetryTiming.UNKNOWN, "").readRanges())
          .map(read -> read.range())
          .containsExactly(new KeyRange(new byte[1], Keys.getSuccessor(Keys.fromString("a"))));
      assertThat(buffer.getObservedValue(Keys.fromString("a"))).isEqualTo(Keys.fromString("a"));
      assertThat(buffer.getObservedValue(Keys.fromString("b"))).isNull();
    }
  }

  @Test
  void scanAfterAWriteVisitsEachRowBeforeItReadsTheNext() {
    CountingView view = new CountingView();
    IntStream.range(0, ROW_COUNT).forEach(index -> view.keys.add(Keys.fromString("k" + index)));
    List<Long> visitCounts = new ArrayList<>();
    try (TransactionBuffer buffer = new TransactionBuffer(() -> view)) {
      buffer.deleteRow(Keys.fromString("other"));
      buffer.scanMembers(
          Keys.ROW_SPACE,
          KeyRange.ALL,
          false,
          Long.MAX_VALUE,
          false,
          (_, _) -> visitCounts.add(view.visitCount));
    }
    assertThat(visitCounts).hasSize(ROW_COUNT).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 3", "true, 3"})
  void repeatedScanAndDeleteDoesNotRevisitDeletedRows(boolean reverse, int limit) {
    CountingView view = new CountingView();
    IntStream.range(0, ROW_COUNT).forEach(index -> view.keys.add(Keys.fromString("k" + index)));
    List<byte[]> expectedKeys = List.copyOf(reverse ? view.keys.descendingSet() : view.keys);
    try (TransactionBuffer buffer = new TransactionBuffer(() -> view)) {
      for (int index = limit - 1; index < ROW_COUNT; index++) {
        List<byte[]> keys = new ArrayList<>();
        buffer.scanMembers(
            Keys.ROW_SPACE, KeyRange.ALL, reverse, limit, false, (_, row) -> keys.add(row.key()));
        assertThat(keys.getLast()).isEqualTo(expectedKeys.get(index));
        buffer.deleteRow(keys.getLast());
        assertThat(buffer.countMembers(Keys.ROW_SPACE, KeyRange.ALL))
            .isEqualTo(ROW_COUNT + limit - index - 2L);
      }
      assertThat(buffer.buildPayload(RetryTiming.UNKNOWN, "").readRanges()).hasSize(1);
    }
    assertThat(view.visitCount).isLessThan(5L * limit * ROW_COUNT);
  }
}
