package io.revmirror.engine.batch;

import static io.revmirror.engine.model.Keys.fromString;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes of the three change types that change no row, in both of their encodings. */
final class AbsentDeletionEncodingTest {
  private static final byte[] KEY = fromString("k");
  private static final KeyRange RANGE = new KeyRange(fromString("a"), fromString("b"));
  private static final EtcdDeletion DELETION =
      new EtcdDeletion(RANGE, CommitAuthor.ofIdentity("j"));

  private static final String TYPED_CHANGES = "06016b" + "07050161010162" + "0808016101016202016a";
  private static final String REMOVALS =
      "030000016b" + "030005000161010162" + "03000b00000100016101016202016a";

  @Test
  void builderWritesTheEncodingThatVersion050Decodes() {
    ChangeBatch batch =
        beginCommit()
            .deleteAbsentKey(KEY)
            .deleteAbsentRange(RANGE)
            .addEtcdDeletion(DELETION)
            .endCommit()
            .build();

    assertThat(batch).isEqualTo(createBatch(REMOVALS));
  }

  @ParameterizedTest
  @ValueSource(strings = {TYPED_CHANGES, REMOVALS})
  void cursorDecodesBothEncodings(String hexChanges) {
    ChangeCursor cursor = createBatch(hexChanges).openCursor();
    assertThat(cursor.nextCommit()).isTrue();

    assertNextChange(cursor, ChangeType.DELETE_ABSENT_KEY, KEY);
    assertThat(cursor.copyKeyRange()).isEqualTo(KeyRange.ofKey(KEY));
    assertNextChange(cursor, ChangeType.DELETE_ABSENT_RANGE, new byte[0]);
    assertThat(cursor.copyKeyRange()).isEqualTo(RANGE);
    assertNextChange(cursor, ChangeType.ETCD_DELETION, new byte[0]);
    assertThat(cursor.copyEtcdDeletion()).isEqualTo(DELETION);
    assertThat(cursor.nextChange()).isFalse();
  }

  private static void assertNextChange(ChangeCursor cursor, ChangeType type, byte[] key) {
    assertThat(cursor.nextChange()).isTrue();
    assertThat(cursor.getType()).isEqualTo(type);
    assertThat(cursor.getIndexId()).isEqualTo(Keys.ROW_SPACE);
    assertThat(cursor.copyKey()).isEqualTo(key);
    assertThat(cursor.getPositionLength()).isEqualTo(key.length);
  }

  private static ChangeBatchBuilder beginCommit() {
    return beginCommit(new ByteWriter());
  }

  private static ChangeBatchBuilder beginCommit(ByteWriter writer) {
    return new ChangeBatchBuilder(10, 5, writer).beginCommit(new TransactionId(7, 1));
  }

  private static ChangeBatch createBatch(String hexChanges) {
    ByteWriter writer = new ByteWriter();
    ChangeBatchBuilder builder = beginCommit(writer);
    writer.writeRaw(HexFormat.of().parseHex(hexChanges));
    return ChangeBatch.decode(builder.endCommit().build().getBytes());
  }
}
