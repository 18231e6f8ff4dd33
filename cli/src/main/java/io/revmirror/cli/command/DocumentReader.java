package io.revmirror.cli.command;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds a UTF-8 file to a record, with errors that name the file, the line and the member. */
public final class DocumentReader {
  private static final int MAX_DOCUMENT_BYTES = 64 << 20;
  private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Z}\\p{Cf}&&[^ ]]");

  private DocumentReader() {}

  public static <T> T readDocument(Path file, ObjectReader reader, Class<T> type)
      throws IOException {
    return parseDocument(file, readText(file), reader, type);
  }

  /** Binds {@code text}, which {@link #readText} has returned for {@code file}. */
  public static <T> T parseDocument(Path file, String text, ObjectReader reader, Class<T> type)
      throws IOException {
    try {
      T document = reader.readValue(text, type);
      if (document == null) {
        throw new IllegalArgumentException(file + " holds null instead of an object");
      }
      return document;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          file
              + describeLocation(e)
              + ": "
              + describeCause(e)
              + describeInvisibleCharacter(text, e.getLocation()),
          e);
    }
  }

  public static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_DOCUMENT_BYTES + 1);
      if (bytes.length > MAX_DOCUMENT_BYTES) {
        throw new CommandException(
            ErrorCode.LIMIT_EXCEEDED, file + " exceeds " + MAX_DOCUMENT_BYTES + " bytes");
      }
      String text = TerminalText.decodeDocument(file.toString(), bytes);
      if (text.isBlank()) {
        throw new IllegalArgumentException(file + " is empty");
      }
      return text;
    }
  }

  /**
   * Names a character of the line at {@code location} that editors show as a space or not at all.
   */
  private static String describeInvisibleCharacter(String text, @Nullable JsonLocation location) {
    if (location == null || location.getLineNr() < 1) {
      return "";
    }
    Matcher matcher =
        INVISIBLE_CHARACTER.matcher(
            text.lines().skip(location.getLineNr() - 1L).findFirst().orElse(""));
    return matcher.find()
        ? "; the line contains a " + Character.getName(matcher.group().codePointAt(0))
        : "";
  }

  private static String describeLocation(JsonProcessingException exception) {
    JsonLocation location = exception.getLocation();
    String line =
        location != null && location.getLineNr() > 0 ? ", line " + location.getLineNr() : "";
    if (exception instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      return mapping.getPath().stream()
          .map(
              step ->
                  Objects.requireNonNullElse(step.getFieldName(), String.valueOf(step.getIndex())))
          .collect(Collectors.joining(".", line + ", at ", ""));
    }
    return line;
  }

  private static String describeCause(JsonProcessingException exception) {
    return switch (exception) {
      case UnrecognizedPropertyException e ->
          "unknown name; expected one of "
              + e.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
      case InvalidTypeIdException e ->
          e.getTypeId() == null ? "op is missing" : "unknown op '" + e.getTypeId() + "'";
      case InvalidFormatException e ->
          "'" + e.getValue() + "' is not a valid " + e.getTargetType().getSimpleName();
      case MismatchedInputException _ -> "a value is missing, extra or of the wrong type";
      default -> exception.getOriginalMessage();
    };
  }
}
