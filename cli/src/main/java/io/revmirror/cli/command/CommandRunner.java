package io.revmirror.cli.command;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;

/** Parses and runs command lines, and reports each failure as one message with an error code. */
public final class CommandRunner {
  private final Invocation invocation;
  private final CommandLine commandLine;

  public CommandRunner(
      Invocation invocation,
      List<Class<?>> commandTypes,
      PrintWriter output,
      PrintWriter errorOutput) {
    this.invocation = invocation;
    commandLine = new CommandLine(invocation);
    commandTypes.forEach(commandLine::addSubcommand);
    commandLine
        .setOut(output)
        .setErr(errorOutput)
        .setExpandAtFiles(false) // A key or value that starts with '@' is not a file name.
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .registerConverter(Endpoint.class, Endpoint::parse)
        .setParameterExceptionHandler(this::reportUsageError)
        .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception));
  }

  /** Returns the exit code: 0 on success, 1 for a failure and 2 for invalid usage. */
  public int runCommand(String... arguments) {
    return commandLine.execute(arguments);
  }

  /** Prints {@code exception} as the result of a command and returns the exit code. */
  public int reportFailure(Exception exception) {
    CommandError error = CommandError.fromException(exception);
    if (error.error() == ErrorCode.INTERNAL) {
      exception.printStackTrace(commandLine.getErr());
    }
    printError(error, invocation.isJson());
    return ExitCode.SOFTWARE;
  }

  private int reportUsageError(ParameterException exception, String[] arguments) {
    // Parsing may have stopped before it reached --json.
    boolean isJson = invocation.isJson() || List.of(arguments).contains("--json");
    printError(
        new CommandError(ErrorCode.INVALID_REQUEST, String.valueOf(exception.getMessage()), null),
        isJson);
    if (!isJson) {
      exception.getCommandLine().usage(commandLine.getErr());
    }
    return ExitCode.USAGE;
  }

  private void printError(CommandError error, boolean isJson) {
    if (isJson) {
      commandLine.getOut().println(Json.toLine(error));
    } else {
      commandLine
          .getErr()
          .println(error.error() + ": " + TerminalText.escapeControlCharacters(error.message()));
    }
  }
}
