package io.revmirror.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class FailureTest {
  @Test
  void readsTheExactCodeThatThePreviousVersionAppends() {
    ByteWriter writer = new ByteWriter();
    new Failure(ErrorCode.LIMIT_EXCEEDED, "cause").writeTo(writer);
    writer.writeEnum(ErrorCode.QUOTA_EXCEEDED);
    assertThat(Failure.readFrom(new ByteReader(writer.toByteArray())))
        .isEqualTo(new Failure(ErrorCode.QUOTA_EXCEEDED, "cause"));
  }
}
