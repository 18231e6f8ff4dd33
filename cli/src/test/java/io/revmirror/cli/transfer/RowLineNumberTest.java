package io.revmirror.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resumed import skips rows by line number, so each number must be that of the text. */
class RowLineNumberTest {
  private static final CsvOptions OPTIONS =
      new CsvOptions(KeyTemplate.ofField("id"), Map.of(), QuoteMode.ENCLOSING, null);
  private static final List<String> CELL_PARTS = List.of("x", " ", "\"\"", "\r\n", "\r", "\n");

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void csvRowHasTheLineOnWhichItStarts(String lineBreak) throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      String delimiter = List.of(",", ", ", "\t").get(seed % 3);
      StringBuilder text = new StringBuilder("id" + delimiter + "note" + lineBreak);
      List<Long> expectedLines = new ArrayList<>();
      for (int row = 0; row < 20; row++) {
        text.append((" ".repeat(random.nextInt(2)) + lineBreak).repeat(random.nextInt(3)));
        expectedLines.add(text.toString().lines().count() + 1);
        text.append("k").append(delimiter).append('"');
        random
            .ints(random.nextInt(random.nextBoolean() ? 4 : 9000), 0, CELL_PARTS.size())
            .forEach(index -> text.append(CELL_PARTS.get(index)));
        text.append('"').append(List.of("", " ", delimiter).get(row % 3)).append(lineBreak);
      }
      RowParser parser = new CsvRowParser(createReader(text), OPTIONS, _ -> {}, _ -> {});

      assertThat(readLineNumbers(parser)).as("seed %d", seed).isEqualTo(expectedLines);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void jsonLineBreakAtTheEndOfABufferCountsOnce(String lineBreak) throws IOException {
    for (int spaceCount = 8180; spaceCount < 8200; spaceCount++) {
      String text = "{}" + " ".repeat(spaceCount) + lineBreak + lineBreak + "{}";

      assertThat(readLineNumbers(new JsonLinesParser(createReader(text), null)))
          .containsExactly(1L, 3L);
    }
  }

  /** With one of the prefixes, a CR is the last character of a buffer of any size. */
  @ParameterizedTest
  @ValueSource(strings = {"", "x", "xx"})
  void csvLineBreakAtTheEndOfABufferCountsOnce(String prefix) throws IOException {
    String cell = prefix + "\r\nx".repeat(100_000);
    CsvRowParser parser =
        new CsvRowParser(
            createReader("id,note\r\na,\"" + cell + "\"\r\nb,c\r\n"), OPTIONS, _ -> {}, _ -> {});

    assertThat(parser.nextRow()).isTrue();
    assertThat(parser.getCells()).containsExactly("a", cell);
    assertThat(readLineNumbers(parser)).containsExactly(100_003L);
  }

  private static BufferedReader createReader(CharSequence text) {
    return new BufferedReader(Reader.of(text));
  }

  private static List<Long> readLineNumbers(RowParser parser) throws IOException {
    List<Long> lineNumbers = new ArrayList<>();
    while (parser.nextRow()) {
      lineNumbers.add(parser.getLineNumber());
    }
    return lineNumbers;
  }
}
