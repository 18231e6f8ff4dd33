package io.revmirror.cli.data;

import static java.util.stream.Collectors.joining;

import io.revmirror.cli.command.ProgressTimer;
import io.revmirror.cli.command.ReasonOption;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Keyspace;
import io.revmirror.client.ReadResult;
import io.revmirror.client.UnavailableException;
import io.revmirror.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "keyspace",
    description = "Create, list and drop the key prefixes that partial mirrors can hold.",
    subcommands = {
      KeyspaceCommand.CreateCommand.class,
      KeyspaceCommand.ListCommand.class,
      KeyspaceCommand.DropCommand.class
    })
final class KeyspaceCommand {
  private KeyspaceCommand() {}

  record Description(String prefix, String state, long rowCount, int subscriberCount) {
    static Description fromKeyspace(Keyspace keyspace) {
      return new Description(
          keyspace.prefix(),
          keyspace.isReady() ? "ready" : "preparing",
          keyspace.rowCount(),
          keyspace.subscriberCount());
    }

    String toLine() {
      return TerminalText.escapeControlCharacters(
          "'%s'  %s  %d rows  %d subscribers".formatted(prefix, state, rowCount, subscriberCount));
    }
  }

  record Result(long revision, List<Description> keyspaces) {
    String toLines() {
      return keyspaces.stream().map(Description::toLine).collect(joining("\n"));
    }
  }

  @Command(name = "create", description = "Create keyspaces and wait until they are ready.")
  static final class CreateCommand extends Subcommand {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    @Parameters(
        paramLabel = "PREFIX",
        arity = "1..*",
        description = "A key prefix that overlaps no other keyspace.")
    List<String> prefixes;

    @Mixin ReasonOption reason;

    private final ProgressTimer progressTimer = new ProgressTimer();

    @Override
    protected void run() {
      long revision = 0;
      for (String prefix : prefixes) {
        revision = getClient().createKeyspace(reason.createOptions(), prefix).revision();
      }
      List<Description> keyspaces = new ArrayList<>();
      for (Keyspace keyspace : getClient().listKeyspaces().value()) {
        if (prefixes.contains(keyspace.prefix())) {
          keyspaces.add(
              Description.fromKeyspace(
                  keyspace.isReady() ? keyspace : waitUntilReady(keyspace.prefix())));
        }
      }
      Result result = new Result(revision, keyspaces);
      printResult(result, "saved at revision " + revision + "\n" + result.toLines());
    }

    private Keyspace waitUntilReady(String prefix) {
      while (true) {
        try {
          return getClient().waitForKeyspace(prefix, POLL_TIMEOUT);
        } catch (UnavailableException e) {
          if (e.getCode() != ErrorCode.NOT_READY || Thread.currentThread().isInterrupted()) {
            throw e;
          }
          if (progressTimer.isReportDue()) {
            getErrorOutput()
                .println(TerminalText.escapeControlCharacters(String.valueOf(e.getMessage())));
          }
        }
      }
    }
  }

  @Command(name = "list", description = "List the keyspaces.")
  static final class ListCommand extends Subcommand {
    @Override
    protected void run() {
      ReadResult<List<Keyspace>> keyspaces = getClient().listKeyspaces();
      Result result =
          new Result(
              keyspaces.revision(),
              keyspaces.value().stream().map(Description::fromKeyspace).toList());
      printResult(result, result.keyspaces().isEmpty() ? "no keyspaces" : result.toLines());
    }
  }

  @Command(
      name = "drop",
      description = "Drop a keyspace. Its rows stay, and its partial mirrors stop serving.")
  static final class DropCommand extends WriteCommand {
    @Parameters(paramLabel = "PREFIX")
    String prefix;

    @Override
    CommitResult<?> commitWrites() {
      Client client = getClient();
      ShutdownDelay.beginDelay(getErrorOutput());
      return client.dropKeyspace(reason.createOptions(), prefix);
    }
  }
}
