package io.revmirror.cli.server;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.revmirror.cli.command.DocumentReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A TOML file whose keys are the names of command-line options without the leading dashes. */
final class ConfigFile {
  private final Path file;
  private final JsonNode settings;

  ConfigFile(Path file, List<String> validKeys) throws IOException {
    this.file = file;
    this.settings = DocumentReader.readDocument(file, new TomlMapper().reader(), JsonNode.class);
    for (Map.Entry<String, JsonNode> setting : settings.properties()) {
      if (!validKeys.contains(setting.getKey())) {
        throw new IllegalArgumentException(
            "%s: unknown key '%s'; expected one of %s"
                .formatted(file, setting.getKey(), validKeys));
      }
      if (setting.getValue().isObject() || toText(setting.getValue()).isBlank()) {
        throw new IllegalArgumentException(
            "%s: '%s' must be a non-empty string, number or array"
                .formatted(file, setting.getKey()));
      }
    }
  }

  /** Returns the value as it would be written on the command line, or null if it is not set. */
  @Nullable String findValue(String key) {
    return settings.has(key) ? toText(settings.get(key)) : null;
  }

  /** Like {@link #findValue}, with a relative path resolved against the file's directory. */
  @Nullable String findPath(String key) {
    String value = findValue(key);
    return value == null ? null : file.toAbsolutePath().resolveSibling(value).toString();
  }

  private static String toText(JsonNode value) {
    return value.isArray()
        ? value.valueStream().map(JsonNode::asText).collect(joining(","))
        : value.asText();
  }
}
