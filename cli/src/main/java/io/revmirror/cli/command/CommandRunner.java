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
        .setPosixClusteredShortOptionsAllowed(false) // The value -hello is not the option -h.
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

  /**
   * Like {@link #runCommand}, for arguments that the JVM decoded. It replaces invalid UTF-8 with
   * U+FFFD, which would address or store other bytes than the caller passed.
   */
  public int runProcessArguments(String... arguments) {
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index].contains("\uFFFD")) {
        String message =
            "argument %d is not UTF-8 or contains U+FFFD; use --value-file or import for such bytes"
                .formatted(index + 1);
        printError(
            new CommandError(ErrorCode.INVALID_REQUEST, message, null), isJsonRequested(arguments));
        return ExitCode.USAGE;
      }
    }
    return runCommand(arguments);
  }

  /** Prints {@code exception} as the result of a command and returns the exit code. */
  public int reportFailure(Exception exception) {
    CommandError error = CommandError.fromException(exception);
    if (error.error() == ErrorCode.INTERNAL) {
      exception.printStackTrace(commandLine.getErr());
    }
    if (exception instanceof PartialResultException) {
      commandLine.getOut().println("," + Json.toLine(error).substring("{".length()));
    } else {
      printError(error, invocation.isJson());
    }
    return exception instanceof UsageException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private int reportUsageError(ParameterException exception, String[] arguments) {
    boolean isJson = isJsonRequested(arguments);
    printError(
        new CommandError(ErrorCode.INVALID_REQUEST, String.valueOf(exception.getMessage()), null),
        isJson);
    if (!isJson) {
      exception.getCommandLine().usage(commandLine.getErr());
    }
    return ExitCode.USAGE;
  }

  /** Parsing may have stopped before it reached {@code --json}. */
  private boolean isJsonRequested(String[] arguments) {
    return invocation.isJson() || List.of(arguments).contains("--json");
  }

  private void printError(CommandError error, boolean isJson) {
    if (isJson) {
      commandLine.getOut().println(Json.toLine(error));
    } else {
      commandLine.getErr().println(error.toText());
    }
  }
}
