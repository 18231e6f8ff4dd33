package io.revmirror.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.MessageType;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.Hello;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins the protocol versions, one frame of every message type, and the order of their enums. */
class WireFormatTest {
  private static final Path EXPECTED_FILE = Path.of("src/test/resources/wire-format.txt");
  private static final Path ACTUAL_FILE = Path.of("target/wire-format.txt");

  @Test
  void encodingIsUnchanged() throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("PROTOCOL_VERSION " + Hello.PROTOCOL_VERSION);
    lines.add("PEER_PROTOCOL_VERSION " + Hello.PEER_PROTOCOL_VERSION);
    SampleValues samples = new SampleValues();
    for (MessageType<?> type : MessageRegistry.TYPES) {
      ByteWriter writer = new ByteWriter();
      FrameCodec.writeFrame(
          writer, 1, (Message) samples.createValue(type.messageClass(), ""), WireVersion.CURRENT);
      lines.add(
          type.messageClass().getSimpleName()
              + " "
              + HexFormat.of().formatHex(writer.toByteArray()));
    }
    for (Class<?> enumClass : samples.getEnumClasses()) {
      lines.add(enumClass.getSimpleName() + " " + Arrays.toString(enumClass.getEnumConstants()));
    }

    assertThat(Files.write(ACTUAL_FILE, lines))
        .as(
            "if the change breaks a released version, raise it in Hello; then copy %s to %s",
            ACTUAL_FILE, EXPECTED_FILE)
        .hasSameTextualContentAs(EXPECTED_FILE);
  }

  /** Never regenerate these files. Remove a line only together with its message type. */
  @ParameterizedTest
  @CsvSource({"V0_5_0, frames-0.5.0.txt", "V0_6_0, frames-0.6.0.txt"})
  void framesOfAReleaseAreDecodedAndEncodedAsInThatRelease(WireVersion version, String fileName)
      throws IOException {
    for (String line : Files.readAllLines(Path.of("src/test/resources", fileName))) {
      String expected = line.substring(line.indexOf(' ') + 1);
      ByteReader reader = new ByteReader(HexFormat.of().parseHex(expected));
      reader.skipBytes(FrameCodec.PREFIX_BYTES);
      Frame frame = FrameCodec.readBody(reader, version);
      ByteWriter writer = new ByteWriter();
      FrameCodec.writeFrame(writer, frame.requestId(), frame.message(), version);

      assertThat(HexFormat.of().formatHex(writer.toByteArray())).as(line).isEqualTo(expected);
    }
  }
}
