package io.revmirror.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.TransactionId;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  @Test
  void tableAndItsCopyDoNotSeeEachOthersChanges() {
    for (SessionChange.Type type : SessionChange.Type.values()) {
      SessionTable table = new SessionTable(new byte[0]);
      table.applyChange(new SessionChange(SessionChange.Type.OPEN, new TransactionId(7, 1), 1));
      table.recordCommit(new TransactionId(7, 1), 2);
      table.applyChange(new SessionChange(SessionChange.Type.RETAIN, new TransactionId(7, 1), 2));
      byte[] original = table.encode();
      SessionTable expected = new SessionTable(original);
      SessionTable unchangedCopy = table.createCopy();
      SessionTable changedCopy = table.createCopy();
      SessionChange change = new SessionChange(type, new TransactionId(7, 2), 3);
      expected.applyChange(change);

      changedCopy.applyChange(change);
      assertThat(table.encode()).isEqualTo(original);
      table.applyChange(change);

      assertThat(unchangedCopy.encode()).isEqualTo(original);
      assertThat(expected.encode())
          .isEqualTo(table.encode())
          .isEqualTo(changedCopy.encode())
          .isNotEqualTo(original);
    }
  }
}
