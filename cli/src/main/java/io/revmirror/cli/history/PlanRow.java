package io.revmirror.cli.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.history.model.IndexEntry;
import io.revmirror.client.history.model.PendingRow;
import io.revmirror.engine.model.Keys;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PendingRow} in JSON. Bytes that are not UTF-8 appear in a Base64 member instead, and the
 * value of an absent row is null in both.
 */
record PlanRow(
    @Nullable String key,
    @JsonInclude(Include.NON_NULL) @Nullable String keyBase64,
    long revision,
    @Nullable String currentValue,
    @JsonInclude(Include.NON_NULL) @Nullable String currentValueBase64,
    @Nullable String restoredValue,
    @JsonInclude(Include.NON_NULL) @Nullable String restoredValueBase64,
    @Nullable List<IndexEntry> joinedEntries) {

  static PlanRow fromRow(PendingRow row) {
    Optional<byte[]> key = Optional.of(row.rawKey());
    return new PlanRow(
        encodeText(key),
        encodeBinary(key),
        row.revision(),
        encodeText(row.currentValue()),
        encodeBinary(row.currentValue()),
        encodeText(row.restoredValue()),
        encodeBinary(row.restoredValue()),
        row.joinedEntries());
  }

  /** Returns the row without its index entries, which follow from the values. */
  PendingRow toRow() {
    return new PendingRow(
        decodeBytes(key, keyBase64)
            .orElseThrow(() -> new IllegalArgumentException("key is missing")),
        revision,
        decodeBytes(currentValue, currentValueBase64),
        decodeBytes(restoredValue, restoredValueBase64),
        List.of());
  }

  /** Returns the key, both values and the joined entries, separated by tabs. */
  static String formatColumns(PendingRow row) {
    return TerminalText.formatBytes(row.rawKey())
        + "\t"
        + row.currentValue().map(TerminalText::formatBytes).orElse("(absent)")
        + "\t->\t"
        + row.restoredValue().map(TerminalText::formatBytes).orElse("(absent)")
        + row.joinedEntries().stream().map(PlanRow::formatEntry).collect(Collectors.joining());
  }

  private static String formatEntry(IndexEntry entry) {
    return "\tjoins "
        + TerminalText.escapeControlCharacters(
            entry.indexName() + " " + Json.toLine(entry.values()));
  }

  private static @Nullable String encodeText(Optional<byte[]> bytes) {
    return bytes.flatMap(TerminalText::decodeUtf8).orElse(null);
  }

  private static @Nullable String encodeBinary(Optional<byte[]> bytes) {
    return encodeText(bytes) == null
        ? bytes.map(Base64.getEncoder()::encodeToString).orElse(null)
        : null;
  }

  private static Optional<byte[]> decodeBytes(@Nullable String text, @Nullable String base64) {
    return text != null
        ? Optional.of(Keys.fromString(text))
        : Optional.ofNullable(base64).map(Base64.getDecoder()::decode);
  }
}
