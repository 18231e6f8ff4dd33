package io.revmirror.cli.data;

import static java.util.stream.Collectors.joining;

import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.CommitResult;
import io.revmirror.client.ReadResult;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "index",
    description = "Create, query, list and drop indexes.",
    subcommands = {
      IndexCommand.CreateCommand.class,
      IndexQueryCommand.class,
      IndexCommand.ListCommand.class,
      IndexCommand.DropCommand.class
    })
final class IndexCommand {
  private IndexCommand() {}

  @Command(name = "create", description = "Create an index and wait until it is ready.")
  static final class CreateCommand extends Subcommand {
    private static final Duration BUILD_TIMEOUT = Duration.ofDays(1);

    @Parameters(paramLabel = "NAME")
    String name;

    @Option(
        names = "--prefix",
        required = true,
        paramLabel = "PREFIX",
        description = "Key prefix of the indexed rows.")
    String prefix;

    @Option(
        names = "--field",
        required = true,
        paramLabel = "FIELD",
        description =
            "A JSON Pointer (/owner) or a key segment after the prefix (key:0), optionally followed"
                + " by :string, :integer, :boolean or :instant. Repeat it for a compound index.")
    List<String> fields;

    @Option(names = "--unique", description = "Allow at most one row in each entry.")
    boolean isUnique;

    @Override
    protected void run() {
      List<IndexField> parsedFields = fields.stream().map(IndexFieldSyntax::parseField).toList();
      IndexSpec indexSpec = new IndexSpec(name, Keys.fromString(prefix), parsedFields, isUnique);
      getClient().createIndex(indexSpec);
      long revision = getClient().waitForIndex(name, BUILD_TIMEOUT);
      printResult(
          Map.of("revision", revision),
          "index %s is ready at revision %d".formatted(name, revision));
    }
  }

  @Command(name = "drop", description = "Drop an index.")
  static final class DropCommand extends WriteCommand {
    @Parameters(paramLabel = "NAME")
    String name;

    @Override
    CommitResult<?> commitWrites() {
      return getClient().write(reason.createOptions(), transaction -> transaction.dropIndex(name));
    }
  }

  @Command(name = "list", description = "List the indexes.")
  static final class ListCommand extends Subcommand {
    record Result(long revision, List<Description> indexes) {}

    record Description(
        String name,
        String prefix,
        List<String> fields,
        boolean unique,
        String state,
        String failure) {
      static Description fromDefinition(IndexDefinition definition) {
        IndexSpec spec = definition.spec();
        return new Description(
            spec.name(),
            TerminalText.formatBytes(spec.keyPrefix()),
            spec.fields().stream().map(IndexFieldSyntax::formatField).toList(),
            spec.unique(),
            definition.state().name().toLowerCase(Locale.ROOT),
            definition.failure());
      }

      String toLine() {
        String line =
            "%s  %s  prefix '%s'  %sfields %s  %s"
                .formatted(name, state, prefix, unique ? "unique " : "", fields, failure);
        return TerminalText.escapeControlCharacters(line.strip());
      }
    }

    @Override
    protected void run() {
      ReadResult<List<IndexDefinition>> catalog = getClient().read(View::listIndexes);
      List<Description> indexes =
          catalog.value().stream().map(Description::fromDefinition).toList();
      String text = indexes.stream().map(Description::toLine).collect(joining("\n"));
      printResult(new Result(catalog.revision(), indexes), indexes.isEmpty() ? "no indexes" : text);
    }
  }
}
