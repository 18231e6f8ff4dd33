package io.revmirror.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.wire.Frame;
import io.revmirror.protocol.wire.FrameCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class FrameAssemblerTest {
  @Test
  void assemblesFramesThatArriveOneByteAtATime() throws IOException {
    List<Frame> expected =
        List.of(new Frame(300, new Failure(ErrorCode.STALE, "text")), new Frame(0, new Success()));
    ByteWriter writer = new ByteWriter();
    expected.forEach(
        frame ->
            FrameCodec.writeFrame(writer, frame.requestId(), frame.message(), WireVersion.CURRENT));
    FrameAssembler assembler = createAssembler(new Semaphore(Integer.MAX_VALUE));
    List<Frame> actual = new ArrayList<>();
    for (byte next : writer.toByteArray()) {
      Optional.ofNullable(
              assembler.readFrame(Unpooled.wrappedBuffer(new byte[] {next}), WireVersion.CURRENT))
          .ifPresent(actual::add);
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void boundsTheIncompleteFramesOfAllConnections() throws IOException {
    Semaphore budget = new Semaphore(1 << 20);
    FrameAssembler first = createAssembler(budget);
    assertThat(first.readFrame(Unpooled.copyInt(1 << 20), WireVersion.CURRENT)).isNull();

    FrameAssembler second = createAssembler(budget);
    assertThat(second.readFrame(Unpooled.copyInt(1 << 19), WireVersion.CURRENT)).isNull();
    assertThat(second.isWaitingForBudget()).isTrue();
    FrameAssembler small = createAssembler(budget);
    assertThat(
            small.readFrame(
                Unpooled.copyInt(FrameAssembler.MAX_UNBUDGETED_BYTES), WireVersion.CURRENT))
        .isNull();
    assertThat(small.hasPartialBody()).isTrue();

    first.discardFrame();
    assertThat(second.readFrame(Unpooled.EMPTY_BUFFER, WireVersion.CURRENT)).isNull();
    assertThat(second.hasPartialBody()).isTrue();
  }

  private static FrameAssembler createAssembler(Semaphore budget) {
    return new FrameAssembler(FrameCodec.MAX_BODY_BYTES, budget);
  }
}
