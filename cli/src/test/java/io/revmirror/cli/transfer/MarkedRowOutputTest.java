package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.cli.command.TerminalText;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.extract.MarkedJson;
import org.junit.jupiter.api.Test;

/** The output of a typed row whose markers contain tabs. */
class MarkedRowOutputTest {
  private static final byte[] ROW = MarkedJson.toJson("{'type'~'user','role'='USER'}");

  @Test
  void terminalShowsValidJson() {
    assertThat(ROW).asString(UTF_8).contains("\t");
    assertThat(TerminalText.formatBytes(ROW).replace(" ", ""))
        .isEqualTo("{\"type\":\"user\",\"role\":\"USER\"}");
    assertThat(TerminalText.formatBytes("{\"a\"\t:1}".getBytes(UTF_8))).isEqualTo("{\"a\"\\x09:1}");
  }

  @Test
  void csvCellIsExactButNotReadable() {
    CsvCell cell = CsvCell.encodeBytes(ROW);
    assertThat(cell.decodeBytes()).isEqualTo(ROW);
    ExpectedFailure.assertFails("to contain", () -> assertThat(cell.text()).contains("USER"));
  }
}
