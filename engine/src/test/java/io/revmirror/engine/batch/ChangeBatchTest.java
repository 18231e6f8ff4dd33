package io.revmirror.engine.batch;

import static io.revmirror.engine.model.Keys.fromString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class ChangeBatchTest {
  private static final byte[] KEY = fromString("devices/1");
  private static final byte[] VALUE = fromString("value");
  private static final byte[] INDEX_KEY = fromString("acme");

  private static ChangeBatchBuilder createBuilder(long baseHistoryHash) {
    ChangeBatchBuilder builder = new ChangeBatchBuilder(10, baseHistoryHash);
    builder
        .beginCommit(new TransactionId(7, 1))
        .putRow(KEY, VALUE, 4, 2)
        .addIndexEntry(3, INDEX_KEY, KEY)
        .endCommit();
    return builder.beginCommit(new TransactionId(7, 3)).deleteRow(KEY).endCommit();
  }

  @Test
  void cursorReturnsEndedCommitsOnly() {
    ChangeBatch batch = ChangeBatch.decode(createBuilder(5).build(VALUE).getBytes());
    assertThat(batch.getRevision()).isEqualTo(12);
    assertThat(batch.getMetadata()).isEqualTo(VALUE);

    ChangeCursor cursor = batch.openCursor();
    assertThat(cursor.nextCommit() && cursor.nextChange()).isTrue();
    assertThat(cursor.copyRow()).isEqualTo(new StoredRow(KEY, VALUE, 4, 11, 2));
    assertThat(cursor.nextChange()).isTrue();
    assertThat(cursor.getIndexId()).isEqualTo(3);
    assertThat(
            Arrays.copyOfRange(
                cursor.getBuffer(), cursor.getPositionOffset(), cursor.getKeyOffset()))
        .isEqualTo(INDEX_KEY);
    assertThat(cursor.copyKey()).isEqualTo(KEY);
    assertThat(cursor.nextChange()).isFalse();

    assertThat(cursor.nextCommit()).isTrue();
    assertThat(cursor.getTransactionId()).isEqualTo(new TransactionId(7, 3));
    assertThat(cursor.getRevision()).isEqualTo(12);
    assertThat(cursor.nextCommit()).isFalse();
  }

  @Test
  void historyHashCoversEarlierHistoryButNotMetadata() {
    long historyHash = createBuilder(5).build().getHistoryHash();
    assertThat(createBuilder(6).build().getHistoryHash()).isNotEqualTo(historyHash);
    assertThat(createBuilder(5).build(VALUE).getHistoryHash()).isEqualTo(historyHash);
  }

  @Test
  void batchWithoutCommitsKeepsRevisionAndHash() {
    ChangeBatch batch = ChangeBatch.decode(new ChangeBatchBuilder(10, 5).build(VALUE).getBytes());
    assertThat(batch.getRevision()).isEqualTo(10);
    assertThat(batch.getHistoryHash()).isEqualTo(5);
  }

  @Test
  void decodeRejectsEveryBitFlipAndTruncation() {
    byte[] bytes = createBuilder(5).build().getBytes();
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      byte[] corrupted = bytes.clone();
      corrupted[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      byte[] truncated = Arrays.copyOf(bytes, bit / Byte.SIZE);
      assertThatThrownBy(() -> ChangeBatch.decode(corrupted))
          .isInstanceOf(MalformedDataException.class);
      assertThatThrownBy(() -> ChangeBatch.decode(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }
}
