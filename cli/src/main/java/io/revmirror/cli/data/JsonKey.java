package io.revmirror.cli.data;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.revmirror.cli.command.TerminalText;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A key in JSON output. One that is not UTF-8 appears in the Base64 member instead. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record JsonKey(@Nullable String key, @Nullable String keyBase64) {
  static JsonKey fromRawKey(byte[] rawKey) {
    String key = TerminalText.decodeUtf8(rawKey).orElse(null);
    return new JsonKey(key, key == null ? Base64.getEncoder().encodeToString(rawKey) : null);
  }
}
