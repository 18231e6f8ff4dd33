package io.revmirror.cli.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.data.OriginFormat;
import io.revmirror.client.history.BackupArchive;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.history.model.KeyChange;
import io.revmirror.client.history.model.WriterActivity;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.Keys;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Prints the changes of a key, or the writers, from a continuous backup. */
@Command(
    name = "history",
    description = {
      "Show who changed a key and when, from a continuous backup.",
      "Without KEY, list who wrote in which revisions."
    })
public final class HistoryCommand extends Subcommand {
  record Changes(long fromRevision, long toRevision, List<ObjectNode> changes) {}

  record Writers(long fromRevision, long toRevision, List<Activity> writers) {}

  record Activity(
      String identity,
      @Nullable String reason,
      long fromRevision,
      long toRevision,
      String fromTime,
      String toTime,
      long changeCount) {}

  @Parameters(paramLabel = "KEY", arity = "0..1")
  @Nullable String key;

  @Mixin SelectionOptions options;

  @Override
  protected void run() throws IOException {
    BackupArchive archive = BackupArchive.open(options.directory);
    ChangeSelection selection = options.createSelection(archive);
    long firstRevision = selection.getFirstRevision().orElse(archive.getFirstRevision() + 1);
    long lastRevision = selection.getLastRevision().orElse(archive.getLastRevision());
    String range = " in revisions " + firstRevision + " to " + lastRevision;
    if (key != null) {
      List<KeyChange> changes = archive.findHistory(Keys.fromString(key), selection);
      printResult(
          new Changes(
              firstRevision,
              lastRevision,
              changes.stream().map(HistoryCommand::createDocument).toList()),
          changes.stream().map(HistoryCommand::formatChange).collect(Collectors.joining())
              + changes.size()
              + " changes"
              + range);
    } else {
      List<Activity> writers =
          archive.listWriters(selection).stream().map(HistoryCommand::createActivity).toList();
      printResult(
          new Writers(firstRevision, lastRevision, writers),
          writers.stream().map(HistoryCommand::formatActivity).collect(Collectors.joining())
              + writers.size()
              + " periods of activity"
              + range);
    }
  }

  private static ObjectNode createDocument(KeyChange change) {
    ObjectNode document =
        OriginFormat.addMembers(
            Json.MAPPER.createObjectNode().put("revision", change.revision()), change.origin());
    if (change.value().isEmpty()) {
      document.put("deleted_count", change.deletesAbsentKey() ? 0 : 1);
    }
    if (isExpiry(change)) {
      document.put("expired", true);
    }
    Optional<String> text = change.value().flatMap(TerminalText::decodeUtf8);
    return text.isEmpty() && change.value().isPresent()
        ? document.put("value_base64", Base64.getEncoder().encodeToString(change.value().get()))
        : document.put("value", text.orElse(null));
  }

  private static String formatChange(KeyChange change) {
    return change.revision()
        + "\t"
        + OriginFormat.formatColumns(change.origin())
        + change
            .value()
            .map(value -> "\tput\t" + TerminalText.formatBytes(value))
            .orElse(
                change.deletesAbsentKey()
                    ? "\tdelete\t(absent)"
                    : isExpiry(change) ? "\tdelete\t(expired)" : "\tdelete")
        + "\n";
  }

  private static boolean isExpiry(KeyChange change) {
    return change.origin().filter(CommitOrigin::isExpiry).isPresent();
  }

  private static Activity createActivity(WriterActivity writer) {
    return new Activity(
        writer.identity(),
        writer.reason().isEmpty() ? null : writer.reason(),
        writer.firstRevision(),
        writer.lastRevision(),
        writer.firstTime().toString(),
        writer.lastTime().toString(),
        writer.changeCount());
  }

  private static String formatActivity(Activity activity) {
    return TerminalText.escapeControlCharacters(
            "%s: %d changes in revisions %d to %d, from %s to %s%s"
                .formatted(
                    activity.identity().isEmpty() ? "(the store)" : activity.identity(),
                    activity.changeCount(),
                    activity.fromRevision(),
                    activity.toRevision(),
                    activity.fromTime(),
                    activity.toTime(),
                    activity.reason() == null ? "" : " (" + activity.reason() + ")"))
        + "\n";
  }
}
