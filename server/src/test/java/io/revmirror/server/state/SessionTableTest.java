package io.revmirror.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.TransactionId;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  @Test
  void tableAndItsCopyDoNotSeeEachOthersChanges() {
    for (SessionChange.Type type : SessionChange.Type.values()) {
      SessionTable table = new SessionTable();
      table.applyChange(new SessionChange(SessionChange.Type.OPEN, new TransactionId(7, 1), 1));
      table.recordCommit(new TransactionId(7, 1), 2);
      table.applyChange(new SessionChange(SessionChange.Type.RETAIN, new TransactionId(7, 1), 2));
      byte[] original = encodeTable(table);
      SessionTable expected = new SessionTable(new ByteReader(original));
      SessionTable unchangedCopy = table.createCopy();
      SessionTable changedCopy = table.createCopy();
      SessionChange change = new SessionChange(type, new TransactionId(7, 2), 3);
      expected.applyChange(change);

      changedCopy.applyChange(change);
      assertThat(encodeTable(table)).isEqualTo(original);
      table.applyChange(change);

      assertThat(encodeTable(unchangedCopy)).isEqualTo(original);
      assertThat(encodeTable(expected))
          .isEqualTo(encodeTable(table))
          .isEqualTo(encodeTable(changedCopy))
          .isNotEqualTo(original);
    }
  }

  @Test
  void decodesTheFormatOf040() {
    // Session 7 with scope 1: the outcomes (1, 2) and (3, fence), of which the first is retained.
    String session = "0000000000000007" + "0000000000000001" + "0102000009";
    byte[] stored = HexFormat.of().parseHex("020901" + session + "02010200030000" + "01010209");
    SessionTable table = openSession();
    table.setClockMillis(9);
    table.recordCommit(new TransactionId(7, 1), 2);
    applyChange(table, SessionChange.Type.RETAIN, 1);
    applyChange(table, SessionChange.Type.FENCE, 3);

    assertThat(encodeTable(new SessionTable(new ByteReader(stored)))).isEqualTo(encodeTable(table));
  }

  @Test
  void retainedOutcomeIsKeptForADayAndThenNoLongerCounted() {
    SessionTable table = openSession();
    long emptyBytes = table.getEncodedBytes();
    table.recordCommit(new TransactionId(7, 1), 2);
    applyChange(table, SessionChange.Type.RETAIN, 1);
    table.setClockMillis(1);
    applyChange(table, SessionChange.Type.RETAIN, 2);

    table.setClockMillis(SessionTable.RETENTION_MILLIS);
    applyChange(table, SessionChange.Type.ACKNOWLEDGE, 2);
    assertThat(table.findSession(7).findOutcome(1)).isEqualTo(new Session.Outcome(1, 2));
    table.setClockMillis(SessionTable.RETENTION_MILLIS + 1);
    applyChange(table, SessionChange.Type.ACKNOWLEDGE, 3);
    assertThat(table.findSession(7).findOutcome(1)).isNull();
    assertThat(table.findSession(7).findOutcome(2)).isEqualTo(new Session.Outcome(2, 0));

    table.setClockMillis(SessionTable.RETENTION_MILLIS + 2);
    applyChange(table, SessionChange.Type.ACKNOWLEDGE, 4);
    assertThat(table.getEncodedBytes()).isEqualTo(emptyBytes);
    applyChange(table, SessionChange.Type.EXPIRE, 0);
    assertThat(table.getEncodedBytes()).isZero();
  }

  private static SessionTable openSession() {
    SessionTable table = new SessionTable();
    applyChange(table, SessionChange.Type.OPEN, 1);
    return table;
  }

  private static void applyChange(SessionTable table, SessionChange.Type type, long sequence) {
    table.applyChange(new SessionChange(type, new TransactionId(7, sequence), 1));
  }

  private static byte[] encodeTable(SessionTable table) {
    ByteWriter writer = new ByteWriter();
    table.writeTo(writer);
    return writer.toByteArray();
  }
}
