package io.revmirror.etcd.kv;

import static io.revmirror.etcd.call.EtcdMessages.toKeyValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeRequest.SortOrder;
import io.revmirror.etcd.api.RangeRequest.SortTarget;
import io.revmirror.etcd.api.RangeResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rows have about 4 MB, so a sorted read with a limit truncates them several times. */
class RangeReaderTest {
  private static final int ROW_COUNT = 4000;

  private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final List<StoredRow> rows = new ArrayList<>();
  private final RangeRequest.Builder request =
      RangeRequest.newBuilder()
          .setKey(ByteString.copyFromUtf8("a"))
          .setRangeEnd(ByteString.copyFromUtf8("z"));

  @BeforeEach
  void putRows() {
    SplittableRandom random = new SplittableRandom(1);
    ChangeBatchBuilder batch = new ChangeBatchBuilder(1, 0).beginCommit(TransactionId.NONE);
    for (int index = 0; index < ROW_COUNT; index++) {
      byte[] value = new byte[random.nextInt(3) * 1000];
      random.nextBytes(value);
      StoredRow row =
          new StoredRow(
              Keys.fromString("key" + (ROW_COUNT + index)), value, 1, 2, random.nextInt(1, 200));
      rows.add(row);
      batch.putRow(row.key(), value, row.createRevision(), row.version());
    }
    engine.apply(batch.endCommit().build());
    engine.publish();
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @ParameterizedTest
  @CsvSource({
    "KEY,3000,false",
    "VERSION,700,false",
    "VERSION,4000,true",
    "VALUE,2000,false",
    "VALUE,700,true"
  })
  void returnsTheFirstRowsOfEitherOrder(SortTarget target, int limit, boolean keysOnly)
      throws IOException {
    Comparator<StoredRow> ascending =
        switch (target) {
          case VERSION -> Comparator.comparingLong(StoredRow::version);
          case VALUE -> Comparator.comparing(StoredRow::value, Keys.ORDER);
          default -> Comparator.comparing(StoredRow::key, Keys.ORDER);
        };
    for (SortOrder order : List.of(SortOrder.ASCEND, SortOrder.DESCEND)) {
      request.setSortTarget(target).setSortOrder(order).setLimit(limit).setKeysOnly(keysOnly);
      try (ResponseMemory memory = new ResponseMemory(Long.MAX_VALUE)) {
        RangeResponse response = RangeResponse.parseFrom(readRange(memory));
        assertThat(response.getCount()).isEqualTo(ROW_COUNT);
        assertThat(response.getMore()).isEqualTo(limit < ROW_COUNT);
        assertThat(response.getKvsList())
            .isEqualTo(
                rows.stream()
                    .sorted(order == SortOrder.ASCEND ? ascending : ascending.reversed())
                    .limit(limit)
                    .map(row -> toKeyValue(row, computeLeaseId(row), !keysOnly))
                    .toList());
      }
    }
  }

  @Test
  void holdsTheRowsOutsideTheHeap() {
    try (ResponseMemory memory = new ResponseMemory(Long.MAX_VALUE)) {
      ByteString response = readRange(memory);
      int heapBytes =
          response.asReadOnlyByteBufferList().stream()
              .filter(buffer -> !buffer.isDirect())
              .mapToInt(ByteBuffer::remaining)
              .sum();
      assertThat(heapBytes).isLessThan(response.size() / 1000);
    }
  }

  @Test
  void onlyReturnedRowsCountTowardTheLimit() throws IOException {
    try (ResponseMemory memory = new ResponseMemory(300_000)) {
      request.setSortTarget(SortTarget.VERSION).setLimit(100);
      assertThat(RangeResponse.parseFrom(readRange(memory)).getKvsCount()).isEqualTo(100);
      request.setLimit(1000);
      assertThatThrownBy(() -> readRange(memory)).hasMessageContaining("exceed 300000 bytes");
    }
  }

  private ByteString readRange(ResponseMemory memory) {
    return new RangeReader(
            request.build(), memory, false, RangeReaderTest::computeLeaseId, List.of())
        .readRange(engine.getWriterView(), null);
  }

  /** Half of the rows have a lease, whose field number is above that of the value. */
  private static long computeLeaseId(StoredRow row) {
    return row.key()[row.key().length - 1] % 2;
  }
}
