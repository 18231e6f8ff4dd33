package io.revmirror.cli.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.data.OriginFormat;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.internal.feed.RawChange;
import io.revmirror.client.internal.feed.RawCommit;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.StoredRow;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Collects the lines that {@code watch} prints. It writes JSON as a stream, without trees. */
final class FeedFormat {
  private final boolean isJson;
  private final boolean showsPreviousRows;
  private final boolean showsOrigin;
  private final boolean showsCommits;
  private final StringWriter lines = new StringWriter();

  FeedFormat(boolean isJson, boolean showsPreviousRows, boolean showsOrigin, boolean showsCommits) {
    this.isJson = isJson;
    this.showsPreviousRows = showsPreviousRows;
    this.showsOrigin = showsOrigin;
    this.showsCommits = showsCommits;
  }

  int getLength() {
    return lines.getBuffer().length();
  }

  String takeLines() {
    String text = lines.toString();
    lines.getBuffer().setLength(0);
    return text;
  }

  void appendCommit(RawCommit commit) {
    if (isJson) {
      appendJson(commit);
      return;
    }
    String columns = formatColumns(commit.origin(), commit.position());
    for (RawChange change : commit.changes()) {
      if (change.getPreviousRow() != null) {
        appendText(columns, "previous", change.getKey(), change.getPreviousRow());
      }
      appendText(columns, getOperation(change), change.getKey(), change.getRow());
    }
    if (showsCommits) {
      lines.append(columns + "\tcommit\t" + commit.position() + "\n");
    }
  }

  void appendProgress(FeedPosition position) {
    lines.append(
        isJson
            ? Json.MAPPER
                    .createObjectNode()
                    .put("revision", position.revision())
                    .put("op", "progress")
                    .put("position", position.toString())
                + "\n"
            : formatColumns(Optional.empty(), position) + "\tprogress\t" + position + "\n");
  }

  private String formatColumns(Optional<CommitOrigin> origin, FeedPosition position) {
    return (showsOrigin ? OriginFormat.formatColumns(origin) + "\t" : "") + position.revision();
  }

  private static String getOperation(RawChange change) {
    return change.getRow() == null ? "delete" : "put";
  }

  private void appendText(String columns, String operation, byte[] key, @Nullable StoredRow row) {
    String value = row == null ? "" : "\t" + TerminalText.formatBytes(row.value());
    lines.append(columns + "\t" + operation + "\t" + TerminalText.formatBytes(key) + value + "\n");
  }

  private void appendJson(RawCommit commit) {
    ObjectNode origin = OriginFormat.addMembers(Json.MAPPER.createObjectNode(), commit.origin());
    int remainingCount = commit.changes().size();
    try (JsonGenerator json = Json.MAPPER.createGenerator(lines).setRootValueSeparator(null)) {
      for (RawChange change : commit.changes()) {
        json.writeStartObject();
        json.writeNumberField("revision", commit.position().revision());
        writeChange(json, change);
        for (Map.Entry<String, JsonNode> member : origin.properties()) {
          json.writeStringField(member.getKey(), member.getValue().textValue());
        }
        if (--remainingCount == 0) {
          json.writeStringField("position", commit.position().toString());
          json.writeBooleanField("last_in_commit", true);
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeChange(JsonGenerator json, RawChange change) throws IOException {
    json.writeStringField("op", getOperation(change));
    writeBytes(json, "key", change.getKey());
    if (change.getRow() != null) {
      writeRow(json, change.getRow());
    }
    if (change.getPreviousRow() != null) {
      json.writeObjectFieldStart("previous");
      writeRow(json, change.getPreviousRow());
      json.writeEndObject();
    } else if (showsPreviousRows) {
      json.writeNullField("previous");
    }
  }

  /** Writes the members of a {@code JsonRow} that follow its key. */
  private static void writeRow(JsonGenerator json, StoredRow row) throws IOException {
    writeBytes(json, "value", row.value());
    json.writeNumberField("mod_revision", row.modRevision());
    json.writeNumberField("create_revision", row.createRevision());
    json.writeNumberField("version", row.version());
  }

  private static void writeBytes(JsonGenerator json, String name, byte[] bytes) throws IOException {
    Optional<String> text = TerminalText.decodeUtf8(bytes);
    if (text.isPresent()) {
      json.writeStringField(name, text.get());
    } else {
      json.writeStringField(name + "_base64", Base64.getEncoder().encodeToString(bytes));
    }
  }
}
