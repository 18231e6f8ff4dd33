package io.revmirror.protocol.wire;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.MessageType;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fuzzes the decoder of every registered message. Random inputs that decode are kept and mutated,
 * so a new message type needs no sample.
 */
class FrameCodecFuzzTest {
  private static final int ITERATION_COUNT = 10_000;
  private static final int MAX_CORPUS_SIZE = 500;
  private static final int MAX_INPUT_BYTES = 400;
  private static final long MAX_ALLOCATED_BYTES = 4 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  static List<MessageType<?>> getTypes() {
    return MessageRegistry.TYPES;
  }

  @ParameterizedTest
  @MethodSource("getTypes")
  void decodesToAStableEncodingOrReportsMalformedData(MessageType<?> type) {
    Random random = new Random(type.id());
    List<byte[]> corpus = new ArrayList<>();
    // Random bytes do not match their history hash.
    ChangeBatch batch = new ChangeBatchBuilder(1, 0).build(new byte[3]);
    if (type.messageClass() == BatchFrame.class) {
      corpus.add(batch.getBytes());
    } else if (type.messageClass() == CompressedBatchFrame.class) {
      ByteWriter writer = new ByteWriter();
      CompressedBatchFrame.compressBatches(List.of(batch)).writeTo(writer);
      corpus.add(writer.toByteArray());
    }
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] fields =
          corpus.isEmpty() || random.nextInt(4) == 0
              ? createInput(random)
              : mutateInput(corpus.get(random.nextInt(corpus.size())), random);
      byte[] body =
          new ByteWriter()
              .writeByte(type.id())
              .writeVarLong(1)
              .writeRaw(trimUnusedBytes(type, fields))
              .toByteArray();
      long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
      Frame frame = decodeOrNull(body);
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore)
          .isLessThan(MAX_ALLOCATED_BYTES);
      if (frame != null) {
        byte[] canonical = encodeBody(frame);
        assertThat(canonical)
            .as("seed %d, iteration %d", type.id(), iteration)
            .isEqualTo(
                encodeBody(FrameCodec.readBody(new ByteReader(canonical), WireVersion.CURRENT)));
        if (corpus.size() < MAX_CORPUS_SIZE) {
          corpus.add(fields);
        }
      }
    }
    assertThat(corpus).as("valid inputs").isNotEmpty();
  }

  @Test
  void rejectsUnknownTypesAndTrailingBytes() {
    assertThat(decodeOrNull(new byte[] {0, 1})).isNull();
    assertThat(decodeOrNull(Arrays.copyOf(encodeBody(new Frame(1, new Success())), 3))).isNull();
  }

  @Test
  void boundsTheElementsOfAllListsInAFrame() {
    int count = FrameCodec.MAX_LIST_ELEMENTS / 2 + 1;
    ByteWriter writer = new ByteWriter();
    for (int list = 0; list < 2; list++) {
      writer.writeBytes(new byte[count]);
    }
    ByteReader reader = new ByteReader(writer.toByteArray());
    reader.limitListElements(FrameCodec.MAX_LIST_ELEMENTS);
    assertThat(reader.readList(ByteReader::readByte)).hasSize(count);
    assertThatThrownBy(() -> reader.readList(ByteReader::readByte))
        .isInstanceOf(MalformedDataException.class);

    List<Member> members =
        Collections.nCopies(2 * count, new Member(1, new Endpoint("a", 1), true));
    assertThat(decodeOrNull(encodeBody(new Frame(0, new Topology(1, 1, members))))).isNull();
  }

  private static byte[] trimUnusedBytes(MessageType<?> type, byte[] fields) {
    ByteReader reader = new ByteReader(fields);
    try {
      requireNonNull(type.decoder().apply(reader, WireVersion.CURRENT));
      return Arrays.copyOf(fields, reader.getPosition());
    } catch (MalformedDataException | IllegalArgumentException e) {
      return fields;
    }
  }

  private static Frame decodeOrNull(byte[] body) {
    try {
      return FrameCodec.readBody(new ByteReader(body), WireVersion.CURRENT);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static byte[] encodeBody(Frame frame) {
    ByteWriter writer = new ByteWriter();
    FrameCodec.writeFrame(writer, frame.requestId(), frame.message(), WireVersion.CURRENT);
    return Arrays.copyOfRange(writer.getBuffer(), FrameCodec.PREFIX_BYTES, writer.getSize());
  }

  /** Small bytes are valid as lengths, tags and booleans, so they reach the nested decoders. */
  private static byte[] createInput(Random random) {
    byte[] input = new byte[random.nextInt(MAX_INPUT_BYTES)];
    int bound = 1 + random.nextInt(6);
    for (int index = 0; index < input.length; index++) {
      input[index] = (byte) random.nextInt(bound);
    }
    return input;
  }

  private static byte[] mutateInput(byte[] original, Random random) {
    byte[] input =
        random.nextInt(4) == 0 ? Arrays.copyOf(original, random.nextInt(64)) : original.clone();
    if (input.length > 0) {
      int offset = random.nextInt(Math.min(input.length, 64));
      int end = Math.min(input.length, offset + random.nextInt(2) * random.nextInt(10));
      Arrays.fill(input, offset, end, (byte) 0xFF);
      input[Math.min(end, input.length - 1)] =
          (byte) random.nextInt(random.nextBoolean() ? 8 : 256);
    }
    return input;
  }
}
