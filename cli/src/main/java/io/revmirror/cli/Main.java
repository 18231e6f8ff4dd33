package io.revmirror.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.revmirror.cli.certs.CertsCommand;
import io.revmirror.cli.cluster.ClusterCommand;
import io.revmirror.cli.command.CommandRunner;
import io.revmirror.cli.command.Invocation;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.VersionCommand;
import io.revmirror.cli.demo.DemoCommand;
import io.revmirror.cli.history.HistoryCommand;
import io.revmirror.cli.history.RevertCommand;
import io.revmirror.cli.server.FormatCommand;
import io.revmirror.cli.server.RestoreCommand;
import io.revmirror.cli.server.ServerCommand;
import io.revmirror.cli.shell.ShellCommand;
import io.revmirror.cli.transfer.TransferCommands;
import io.revmirror.protocol.ErrorCode;
import java.io.BufferedWriter;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** The entry point of the {@code revmirror} command. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals(ServerCommand.NAME)) {
      ServerCommand.setStartupStopAction();
    }
    PrintWriter output =
        new PrintWriter(
            ShutdownDelay.installHandler(
                new BufferedWriter(new OutputStreamWriter(System.out, UTF_8)),
                List.of(arguments).contains("--json")),
            true);
    PrintWriter errorOutput = new PrintWriter(System.err, true, UTF_8);
    int exitCode = 1;
    try {
      exitCode = runCommand(output, errorOutput, arguments);
    } finally {
      setSignalExitCode(exitCode);
    }
    System.exit(exitCode);
  }

  /** Runs one command line and returns its exit code. */
  public static int runCommand(PrintWriter output, PrintWriter errorOutput, String... arguments) {
    try (Invocation invocation = new Invocation()) {
      int commandExitCode =
          new CommandRunner(invocation, selectCommandTypes(arguments), output, errorOutput)
              .runProcessArguments(arguments);
      int exitCode = flushOutput(output, errorOutput, commandExitCode);
      setSignalExitCode(exitCode);
      return exitCode;
    }
  }

  private static void setSignalExitCode(int exitCode) {
    ShutdownDelay.setStopAction(() -> exitCode);
  }

  /** Returns {@code exitCode}, or 1 if the result of a successful command was not written. */
  private static int flushOutput(PrintWriter output, PrintWriter errorOutput, int exitCode) {
    if (output.checkError() && exitCode == 0) {
      errorOutput.println(ErrorCode.STORAGE_FAILURE + ": cannot write to standard output");
      return 1;
    }
    return exitCode;
  }

  /** Returns only the named command if there is one: each type adds to the start-up time. */
  private static List<Class<?>> selectCommandTypes(String[] arguments) {
    String name = arguments.length > 0 ? arguments[0] : "";
    List<Class<?>> types = getCommandTypes();
    for (Class<?> type : types) {
      if (requireNonNull(type.getAnnotation(Command.class)).name().equals(name)) {
        return List.of(type);
      }
    }
    return types;
  }

  private static List<Class<?>> getCommandTypes() {
    List<Class<?>> types = new ArrayList<>(ShellCommand.getClientCommandTypes());

    types.addAll(TransferCommands.getTypes());
    types.add(HistoryCommand.class);
    types.add(RevertCommand.class);
    types.add(ShellCommand.class);
    types.add(ClusterCommand.class);
    types.add(CertsCommand.class);
    types.add(FormatCommand.class);
    types.add(RestoreCommand.class);
    types.add(ServerCommand.class);
    types.add(DemoCommand.class);
    types.add(VersionCommand.class);
    return types;
  }
}
