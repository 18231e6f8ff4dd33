package io.revmirror.bench;

import io.revmirror.bench.bulk.BulkCommand;
import io.revmirror.bench.bulk.MemoryCommand;
import io.revmirror.bench.degraded.DegradedCommand;
import io.revmirror.bench.degraded.IntervalsCommand;
import io.revmirror.bench.deploy.DeployCommand;
import io.revmirror.bench.echo.EchoCommand;
import io.revmirror.bench.failover.FailoverCommand;
import io.revmirror.bench.fleet.BarrierCommand;
import io.revmirror.bench.fleet.FleetCommand;
import io.revmirror.bench.heavy.HeavyCommand;
import io.revmirror.bench.hot.HotCommand;
import io.revmirror.bench.operations.OperationsCommand;
import io.revmirror.bench.plot.PlotCommand;
import io.revmirror.bench.reads.ReadsCommand;
import io.revmirror.bench.reload.ReloadCommand;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Tasks;
import io.revmirror.client.RevmirrorException;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code revmirror bench}. Each scenario is a subcommand. */
@Command(
    name = "revmirror bench",
    description = "Run a benchmark and check its answers.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      FleetCommand.class,
      BarrierCommand.class,
      ReadsCommand.class,
      FailoverCommand.class,
      DeployCommand.class,
      DegradedCommand.class,
      IntervalsCommand.class,
      ReloadCommand.class,
      OperationsCommand.class,
      HotCommand.class,
      BulkCommand.class,
      MemoryCommand.class,
      HeavyCommand.class,
      WorkerCommand.class,
      EchoCommand.class,
      PlotCommand.class,
    })
public final class BenchMain {
  @Option(
      names = "--installation",
      paramLabel = "DIRECTORY",
      scope = CommandLine.ScopeType.INHERIT,
      description =
          "Measure the nodes and the client library of this installation, such as another checkout's .build/revmirror.")
  private @Nullable Path installationDirectory;

  private BenchMain() {}

  public static void main(String[] arguments) {
    System.exit(runCommand(arguments));
  }

  /** Runs the subcommand in {@code arguments} and returns its exit code. */
  public static int runCommand(String... arguments) {
    boolean json = List.of(arguments).contains("--json");
    BenchMain main = new BenchMain();
    return new CommandLine(main)
        .setExecutionStrategy(main::executeCommand)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((failure, _) -> reportFailure(failure, json))
        .setExecutionExceptionHandler(
            (failure, _, _) -> reportFailure(Tasks.unwrapFailure(failure), json))
        .execute(arguments);
  }

  private int executeCommand(CommandLine.ParseResult command) {
    if (installationDirectory == null || Installation.isActive()) {
      return new CommandLine.RunLast().execute(command);
    }
    try {
      return Installation.runHarness(installationDirectory, command.originalArgs());
    } catch (IOException | IllegalArgumentException failure) {
      throw new CommandLine.ExecutionException(
          command.commandSpec().commandLine(), failure.toString(), failure);
    }
  }

  private static int reportFailure(Throwable failure, boolean json) throws IOException {
    ErrorCode code =
        switch (failure) {
          case RevmirrorException storeFailure -> storeFailure.getCode();
          case CommandLine.ParameterException _, IllegalArgumentException _ ->
              ErrorCode.INVALID_REQUEST;
          case TimeoutException _ -> ErrorCode.TIMEOUT;
          default -> ErrorCode.INTERNAL;
        };
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    if (code == ErrorCode.INTERNAL) {
      failure.printStackTrace();
    }
    if (json) {
      Report report = new Report();
      report.putValue("error", code.name());
      report.putValue("message", message);
      System.out.println(report.formatJson());
    } else {
      System.err.println(code + ": " + message);
    }
    return 1;
  }
}
