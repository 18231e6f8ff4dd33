package io.revmirror.cli.shell;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.revmirror.cli.admin.AdminCommands;
import io.revmirror.cli.command.CommandRunner;
import io.revmirror.cli.command.Invocation;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.command.UsageException;
import io.revmirror.cli.data.DataCommands;
import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.client.StoreClient;
import io.revmirror.client.UnavailableException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one client command for each input line. A failed line does not end the shell. */
@Command(name = "shell", description = "Run client commands from standard input, one on each line.")
public final class ShellCommand extends Subcommand {
  private static final Duration LOAD_PROGRESS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LOAD_POLL_INTERVAL = Duration.ofMillis(250);

  @Option(names = "--mirror", description = "Read from and commit through an embedded mirror.")
  boolean usesMirror;

  @Option(
      names = "--keyspace",
      paramLabel = "PREFIX",
      description = "With --mirror, hold only this keyspace. Repeat it for several.")
  List<String> keyspaces = new ArrayList<>();

  /** Returns the commands that work both in the shell and on their own. */
  public static List<Class<?>> getClientCommandTypes() {
    return Stream.concat(DataCommands.getTypes().stream(), AdminCommands.getTypes().stream())
        .toList();
  }

  @Override
  protected void run() throws IOException {
    try (Invocation lineInvocation = new Invocation(getInvocation(), openClient())) {
      CommandRunner runner =
          new CommandRunner(lineInvocation, getClientCommandTypes(), getOutput(), getErrorOutput());
      // ISO 8859-1 preserves bytes, so that a line that is not UTF-8 fails alone.
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, ISO_8859_1));
      for (String line = readLine(input); line != null; line = readLine(input)) {
        runLine(runner, line.getBytes(ISO_8859_1));
        getOutput().flush();
        ShutdownDelay.endDelay();
      }
    }
  }

  private Client openClient() {
    Invocation options = getInvocation();
    if (!usesMirror) {
      if (!keyspaces.isEmpty()) {
        throw new UsageException("--keyspace needs --mirror");
      }
      return options.configureBuilder(StoreClient.builder()).connect();
    }
    MirrorBuilder builder = options.configureBuilder(Mirror.builder());
    Mirror mirror = (keyspaces.isEmpty() ? builder : builder.keyspaces(keyspaces)).start();
    waitWhileLoading(mirror);
    return mirror;
  }

  /** Delays the first line, so that piped reads succeed, unless the mirror makes no progress. */
  private void waitWhileLoading(Mirror mirror) {
    long lastProgressNanos = System.nanoTime();
    while (true) {
      MirrorStatistics before = mirror.getStatistics();
      try {
        mirror.waitUntilReady(LOAD_POLL_INTERVAL);
        return;
      } catch (UnavailableException e) {
        MirrorStatistics after = mirror.getStatistics();
        if (after.revision() != before.revision()
            || after.snapshotBytes() != before.snapshotBytes()) {
          lastProgressNanos = System.nanoTime();
        } else if (System.nanoTime() - lastProgressNanos > LOAD_PROGRESS_TIMEOUT.toNanos()) {
          getErrorOutput().println("Reads fail until the mirror has loaded: " + e.getMessage());
          return;
        }
      }
    }
  }

  /** Returns null at the end of input or on {@code exit}. */
  @SuppressWarnings("SystemConsoleNull") // Since JDK 25, the console is null without a terminal.
  private @Nullable String readLine(BufferedReader input) throws IOException {
    if (System.console() != null) {
      getErrorOutput().printf("revmirror> ");
    }
    String line = input.readLine();
    return line == null || List.of("exit", "quit").contains(line.strip()) ? null : line;
  }

  private static void runLine(CommandRunner runner, byte[] lineBytes) {
    try {
      String line = TerminalText.decodeDocument("the line", lineBytes);
      List<String> words = ShellWords.splitLine(line);
      if (!words.isEmpty()) {
        runner.runCommand(words.toArray(String[]::new));
      }
    } catch (IllegalArgumentException e) {
      runner.reportFailure(e);
    }
  }
}
