package io.revmirror.cli.data;

import static java.util.stream.Collectors.joining;

import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.ReadResult;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.Keys;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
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

    record Summary(long revision, long entryCount, long rowCount) {}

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

    @Option(
        names = "--expire",
        description = "Delete each row once the time in its one :instant field has passed.")
    boolean isExpiring;

    @Option(names = "--yes", description = "With --expire, also if rows are already due.")
    boolean isConfirmed;

    @Override
    protected void run() {
      List<IndexField> parsedFields = fields.stream().map(IndexFieldSyntax::parseField).toList();
      IndexSpec indexSpec =
          new IndexSpec(name, Keys.fromString(prefix), parsedFields, isUnique, isExpiring);
      if (getClient() instanceof Mirror mirror && !mirror.getKeyspaces().isEmpty()) {
        // It could not wait for an index outside its keyspaces, so that fails before the creation.
        mirror.read(view -> view.listIndexes(Table.ofBytes(prefix)));
      }
      if (isExpiring && !isConfirmed && !getClient().readFresh(this::isNameInUse).value()) {
        DueRowPreview.requireNoDueRows(getClient(), indexSpec, getErrorOutput());
      }
      getClient().createIndex(indexSpec);
      getClient().waitForIndex(name, BUILD_TIMEOUT);
      Summary result = getClient().readFresh(this::countEntries).value();
      String text =
          "index %s is ready at revision %d, with %d entries for %d rows"
              .formatted(name, result.revision(), result.entryCount(), result.rowCount());
      printResult(
          result,
          result.entryCount() > 0 || (isExpiring && isConfirmed)
              ? text
              : text + "\n" + describeEmptyIndex(result));
    }

    /** The store then changes nothing, or refuses the creation. */
    private boolean isNameInUse(View view) {
      return view.listIndexes(Table.ofBytes(prefix)).stream()
          .anyMatch(
              index -> index.spec().name().equals(name) && index.state() != IndexState.FAILED);
    }

    private Summary countEntries(View view) {
      return new Summary(
          view.getRevision(),
          view.count(Table.RAW.getIndex(name)),
          view.count(Table.RAW.selectPrefix(prefix)));
    }

    private String describeEmptyIndex(Summary result) {
      return TerminalText.escapeControlCharacters(
          result.rowCount() == 0
              ? "no row matched: no key starts with '%s'".formatted(prefix)
              : "no row matched: none has a value at %s; names are case-sensitive"
                  .formatted(fields.getFirst()));
    }
  }

  @Command(name = "drop", description = "Drop an index.")
  static final class DropCommand extends WriteCommand {
    @Parameters(paramLabel = "NAME")
    String name;

    @Override
    CommitResult<?> commitWrites() {
      Client client = getClient();
      ShutdownDelay.beginDelay(getErrorOutput());
      return client.write(reason.createOptions(), transaction -> transaction.dropIndex(name));
    }
  }

  @Command(name = "list", description = "List the indexes.")
  static final class ListCommand extends Subcommand {
    record Result(long revision, List<Description> indexes) {}

    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        description = "List only the indexes inside this key prefix. A partial mirror needs it.")
    String keyPrefix = "";

    record Description(
        String name,
        String prefix,
        List<String> fields,
        boolean unique,
        boolean expiring,
        String state,
        @Nullable Long entryCount,
        String failure) {
      static Description fromDefinition(View view, IndexDefinition definition) {
        IndexState state = definition.getQueryState();
        IndexSpec spec = definition.spec();
        return new Description(
            spec.name(),
            TerminalText.formatBytes(spec.keyPrefix()),
            spec.fields().stream().map(IndexFieldSyntax::formatField).toList(),
            spec.unique(),
            spec.expiring(),
            state.name().toLowerCase(Locale.ROOT),
            state == IndexState.READY ? view.count(Table.RAW.getIndex(spec.name())) : null,
            definition.failure());
      }

      String toLine() {
        String entries = entryCount == null ? "" : "  " + entryCount + " entries";
        String line =
            "%s  %s%s  prefix '%s'  %sfields %s  %s"
                .formatted(
                    name,
                    state,
                    entries,
                    prefix,
                    (unique ? "unique " : "") + (expiring ? "expiring " : ""),
                    fields,
                    failure);
        return TerminalText.escapeControlCharacters(line.strip());
      }
    }

    @Override
    protected void run() {
      ReadResult<List<Description>> catalog =
          getClient()
              .read(
                  view ->
                      view.listIndexes(Table.ofBytes(keyPrefix)).stream()
                          .map(index -> Description.fromDefinition(view, index))
                          .toList());
      List<Description> indexes = catalog.value();
      String text = indexes.stream().map(Description::toLine).collect(joining("\n"));
      printResult(new Result(catalog.revision(), indexes), indexes.isEmpty() ? "no indexes" : text);
    }
  }
}
