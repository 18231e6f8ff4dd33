package io.revmirror.cli.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.OutputFile;
import io.revmirror.client.history.model.PendingRow;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The rows of a revert, one {@link PlanRow} on each line, so that a reviewer can remove lines. */
final class PlanFile {
  private PlanFile() {}

  /** Fails if {@code file} exists, because it may hold a review. */
  static void writeRows(Path file, Stream<PendingRow> rows) throws IOException {
    try (OutputFile output = new OutputFile(file)) {
      try (Writer writer = Files.newBufferedWriter(output.getTemporaryPath())) {
        for (PendingRow row : (Iterable<PendingRow>) rows::iterator) {
          writer.write(Json.toLine(PlanRow.fromRow(row)) + "\n");
        }
      }
      output.commit();
    }
  }

  static List<PendingRow> readRows(Path file) throws IOException {
    List<PendingRow> rows = new ArrayList<>();
    int lineNumber = 0;
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        if (!line.isBlank()) {
          rows.add(parseRow(line));
        }
      }
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8; save it with that encoding", e);
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s, line %d is not a row as --save-plan writes it".formatted(file, lineNumber), e);
    }
    return rows;
  }

  private static PendingRow parseRow(String line) throws JsonProcessingException {
    PlanRow row = Json.MAPPER.readValue(line.replaceFirst("^\uFEFF", ""), PlanRow.class);
    if (row == null) {
      throw new IllegalArgumentException("the line is null");
    }
    return row.toRow();
  }
}
