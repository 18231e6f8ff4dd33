package io.revmirror.engine.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Mutations;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Lease;
import org.junit.jupiter.api.Test;

class LeaseTableFuzzTest {
  @Test
  void mutatedTableIsRejectedOrSurvivesAnotherCapture() {
    ByteWriter writer = new ByteWriter().writeVarInt(2);
    new Lease(1, 11, 60, 0, false).writeTo(writer);
    new Lease(2, 22, 600, 7, true).writeTo(writer);
    writer.writeVarInt(3);
    for (int index = 0; index < 3; index++) {
      writer.writeBytes(Keys.fromString("key" + index)).writeVarLong(5).writeLong(1 + index / 2);
    }

    Mutations.assertRejectedOrAccepted(
        writer.toByteArray(),
        bytes -> {
          LeaseTable table = new LeaseTable(bytes, 9);
          LeaseTable copy = new LeaseTable(table.capture().get(), 9);
          assertThat(copy.listLeases()).containsExactlyInAnyOrderElementsOf(table.listLeases());
          assertThat(copy.countBytes()).isEqualTo(table.countBytes());
        });
  }
}
