package io.revmirror.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class FailureTest {
  @Test
  void previousVersionGetsACodeThatItKnows() {
    Failure failure = new Failure(ErrorCode.QUOTA_EXCEEDED, "cause");
    ByteWriter writer = new ByteWriter();
    failure.writeTo(writer);
    assertThat(Failure.readFrom(new ByteReader(writer.toByteArray())))
        .isEqualTo(new Failure(ErrorCode.LIMIT_EXCEEDED, "cause"));
    failure.writeExtensionTo(writer);
    assertThat(Failure.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(failure);
  }
}
