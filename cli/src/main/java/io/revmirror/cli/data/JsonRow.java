package io.revmirror.cli.data;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.Row;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A row in JSON output. A key or value that is not UTF-8 appears in its Base64 member instead. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record JsonRow(
    @Nullable String key,
    @Nullable String keyBase64,
    @Nullable String value,
    @Nullable String valueBase64,
    long modRevision,
    long createRevision,
    long version) {

  public static JsonRow fromRow(Row<byte[]> row) {
    JsonKey key = JsonKey.fromRawKey(row.rawKey());
    String value = TerminalText.decodeUtf8(row.value()).orElse(null);
    return new JsonRow(
        key.key(),
        key.keyBase64(),
        value,
        value == null ? Base64.getEncoder().encodeToString(row.value()) : null,
        row.modRevision(),
        row.createRevision(),
        row.version());
  }
}
