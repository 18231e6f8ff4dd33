package io.revmirror.cli.data;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.revmirror.cli.command.DocumentReader;
import io.revmirror.cli.command.ProgressTimer;
import io.revmirror.cli.command.ReasonOption;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Table;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "schema",
    description = "Set, list and drop the JSON Schemas of key prefixes.",
    subcommands = {
      SchemaCommand.SetCommand.class,
      SchemaCommand.ListCommand.class,
      SchemaCommand.DropCommand.class
    })
final class SchemaCommand {
  private SchemaCommand() {}

  @Command(
      name = "set",
      description = "Check the rows of a prefix against a schema, and wait until it is in force.")
  static final class SetCommand extends Subcommand {
    private static final ObjectReader SYNTAX_READER =
        new ObjectMapper()
            .reader()
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    record Summary(long revision, long rowCount) {}

    @Parameters(index = "0", paramLabel = "PREFIX")
    String prefix;

    @Parameters(index = "1", paramLabel = "FILE", description = "A JSON Schema 2020-12 document.")
    Path file;

    @Mixin ReasonOption reason;

    @Override
    protected void run() throws IOException {
      String document = DocumentReader.readText(file);
      // The store would refuse the same syntax errors, but cannot name the file and the line.
      var _ = DocumentReader.parseDocument(file, document, SYNTAX_READER, JsonNode.class);
      long rowCount = getClient().read(view -> view.count(Table.RAW.selectPrefix(prefix))).value();
      CommitResult<?> result = setSchema(document, rowCount);
      if (getClient().listSchemas().value().stream().anyMatch(this::hasRecheck)) {
        getErrorOutput()
            .println("rows that 0.6.0 saved may violate it; `schema list` shows their recheck");
      }
      printResult(
          new Summary(result.revision(), rowCount),
          TerminalText.escapeControlCharacters(
              "the schema of prefix '%s' is in force at revision %d, for %d rows"
                  .formatted(prefix, result.revision(), rowCount)));
    }

    private boolean hasRecheck(SchemaDefinition schema) {
      return Arrays.equals(schema.prefix(), Keys.fromString(prefix))
          && schema.recheck().isPresent();
    }

    private CommitResult<?> setSchema(String document, long rowCount) {
      ProgressTimer timer = new ProgressTimer();
      LongConsumer progressListener =
          checkedCount -> {
            if (checkedCount > 0 && timer.isReportDue()) {
              getErrorOutput()
                  .println("checked %d of about %d rows".formatted(checkedCount, rowCount));
            }
          };
      try {
        return getClient().setSchema(reason.createOptions(), prefix, document, progressListener);
      } catch (RejectedException e) {
        List<String> lines = String.valueOf(e.getMessage()).lines().toList();
        if (getInvocation().isJson() || lines.size() == 1) {
          throw e;
        }
        // An error is printed as one line, so the invalid rows precede it.
        lines.stream()
            .skip(1)
            .map(TerminalText::escapeControlCharacters)
            .forEach(getErrorOutput()::println);
        throw new RejectedException(e.getCode(), lines.getFirst().replaceAll("^[A-Z_]+: |:$", ""));
      }
    }
  }

  @Command(name = "drop", description = "Drop the schema of a prefix, and end its check.")
  static final class DropCommand extends WriteCommand {
    @Parameters(paramLabel = "PREFIX")
    String prefix;

    @Override
    CommitResult<?> commitWrites() {
      Client client = getClient();
      ShutdownDelay.beginDelay(getErrorOutput());
      return client.dropSchema(reason.createOptions(), prefix);
    }
  }

  @Command(name = "list", description = "List the schemas. With --json, include their documents.")
  static final class ListCommand extends Subcommand {
    record Result(long revision, List<Description> schemas) {}

    /**
     * {@code state} is checking or failed, if that is the state of the last {@code schema set}.
     * Otherwise it is {@code recheckState}, or in_force.
     *
     * @param recheckState rechecking or violated, until the rows that 0.6.0 saved are all valid
     */
    record Description(
        String prefix,
        String state,
        @Nullable String document,
        @Nullable String proposedDocument,
        @Nullable Long checkedRowCount,
        List<String> violations,
        @Nullable String recheckState,
        List<String> recheckViolations) {
      static Description fromDefinition(SchemaDefinition schema) {
        Optional<String> recheckState =
            schema.recheck().map(recheck -> recheck.hasFailed() ? "violated" : "rechecking");
        return new Description(
            TerminalText.formatBytes(schema.prefix()),
            schema
                .check()
                .map(check -> check.hasFailed() ? "failed" : "checking")
                .or(() -> recheckState)
                .orElse("in_force"),
            schema.document().orElse(null),
            schema.check().map(Check::document).orElse(null),
            schema.check().or(schema::recheck).map(Check::checkedRowCount).orElse(null),
            schema.check().map(Check::violations).orElse(List.of()),
            recheckState.orElse(null),
            schema.recheck().map(Check::violations).orElse(List.of()));
      }

      String toText() {
        String summary =
            proposedDocument == null
                ? "in force"
                : "%s after %d rows; %s schema is in force"
                    .formatted(state, checkedRowCount, document == null ? "no" : "the previous");
        String text = "prefix '%s'  %s".formatted(prefix, summary) + formatLines(violations);
        if (recheckState == null) {
          return text;
        }
        return text
            + (recheckState.equals("violated")
                ? "\n  violated by rows that 0.6.0 saved. Correct or delete them, then run `schema set`"
                    + " with the text in force:"
                : "\n  rechecking the rows that 0.6.0 saved")
            + formatLines(recheckViolations);
      }

      private static String formatLines(List<String> violations) {
        return violations.stream()
            .map(violation -> "\n  " + TerminalText.escapeControlCharacters(violation))
            .collect(joining());
      }
    }

    @Override
    protected void run() {
      ReadResult<List<SchemaDefinition>> catalog = getClient().listSchemas();
      List<Description> schemas =
          catalog.value().stream().map(Description::fromDefinition).toList();
      String text = schemas.stream().map(Description::toText).collect(joining("\n"));
      printResult(new Result(catalog.revision(), schemas), schemas.isEmpty() ? "no schemas" : text);
    }
  }
}
