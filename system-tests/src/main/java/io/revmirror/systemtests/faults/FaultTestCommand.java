package io.revmirror.systemtests.faults;

import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.protocol.Endpoint;
import io.revmirror.systemtests.faults.check.Verdict;
import io.revmirror.systemtests.faults.inject.FaultType;
import io.revmirror.systemtests.faults.testbed.ClusterAddress;
import io.revmirror.systemtests.faults.testbed.RunSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code bin/fault-test}. */
@Command(
    name = "fault-test",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Record clients under load and faults, and check the record against the guarantees.")
public final class FaultTestCommand implements Callable<Integer> {
  @Option(names = "--faults", description = "Number of faults to inject.")
  int faultCount = 100;

  @Option(names = "--seed", description = "Seed of the faults and the workload.")
  long seed = 1;

  @Mixin LoadOptions load = new LoadOptions();

  @Option(
      names = "--fault-delay-seconds",
      description =
          "Delay before each fault of each of the four fault threads, in which the rate recovers.")
  int faultDelaySeconds;

  @Option(
      names = "--faults-per-cluster",
      description =
          "Faults after which the history is checked and a new cluster starts. Bounds the checker's memory.")
  int faultsPerCluster = 125;

  @Option(
      names = "--types",
      split = ",",
      paramLabel = "TYPE",
      description = "Inject only these of ${COMPLETION-CANDIDATES}.")
  @Nullable List<FaultType> types;

  @Option(
      names = "--operations",
      description =
          "Also replace and move nodes, transfer the leadership, restore backups and, with --tls, send forbidden requests.")
  boolean includesOperations;

  @Option(names = "--tls", description = "Use mutual TLS on every link.")
  boolean usesTls;

  @Option(names = "--faketime", description = "The libfaketime library, for wall-clock steps.")
  Path faketimeLibrary = Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1");

  @Option(names = "--no-clock-steps", description = "Run without libfaketime.")
  boolean skipsClockSteps;

  @Option(
      names = "--dir",
      description =
          "Parent of the directory for histories, logs and data, which is kept after a failure.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--endpoints",
      description = "Record against this cluster and inject no faults. Leaves rows under audit_*/.")
  @Nullable String endpoints;

  @Option(
      names = "--etcd-endpoints",
      description =
          "With --endpoints: the etcd API of that cluster. With TLS, every node's certificate must name the first host.")
  @Nullable String etcdEndpoints;

  @Option(
      names = "--tls-dir",
      description = "With --endpoints: the directory of an admin certificate.")
  @Nullable Path tlsDirectory;

  @Option(names = "--seconds", description = "With --endpoints: how long to record.")
  int durationSeconds = 60;

  public static void main(String[] arguments) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    System.exit(new CommandLine(new FaultTestCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<String> problem = load.findProblem().or(this::findProblem);
    if (problem.isPresent()) {
      System.err.println(problem.get());
      return 2;
    }
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(parentDirectory).toAbsolutePath(), "fault-test-");
    System.err.println("Seed " + seed + "; histories and logs are in " + directory);
    Verdict verdict = new Verdict();
    if (endpoints == null) {
      runLocalClusters(directory, verdict);
    } else {
      ClusterAddress address =
          new ClusterAddress(
              Endpoint.parseList(endpoints),
              etcdEndpoints == null ? List.of() : Endpoint.parseList(etcdEndpoints),
              tlsDirectory,
              _ -> Map.of());
      FaultRun.runOnExternalCluster(
          new RunSettings(directory, seed, null, tlsDirectory != null),
          load.createSettings(etcdEndpoints != null),
          address,
          Duration.ofSeconds(durationSeconds),
          verdict);
    }
    System.out.println(verdict);
    if (!verdict.isClean()) {
      return 1;
    }
    FileTrees.deleteTree(directory);
    return 0;
  }

  private Optional<String> findProblem() {
    if (faultCount < 1 || faultsPerCluster < 1 || faultDelaySeconds < 0) {
      return Optional.of(
          "--faults and --faults-per-cluster must be at least 1; --fault-delay-seconds at least 0.");
    }
    if (endpoints == null && !skipsClockSteps && !Files.exists(faketimeLibrary)) {
      return Optional.of(
          faketimeLibrary
              + " does not exist. Install libfaketime, or pass --faketime or --no-clock-steps.");
    }
    if (listEnabledTypes().isEmpty()) {
      return Optional.of("--types " + types + " needs --tls or clock steps.");
    }
    return Optional.empty();
  }

  private List<FaultType> listEnabledTypes() {
    List<FaultType> defaultTypes =
        includesOperations ? List.of(FaultType.values()) : FaultType.listFailures();
    return (types == null ? defaultTypes : types)
        .stream()
            .filter(type -> !(skipsClockSteps && type.needsFaketime()))
            .filter(type -> usesTls || !type.needsTls())
            .toList();
  }

  private void runLocalClusters(Path directory, Verdict verdict)
      throws IOException, InterruptedException {
    Random seeds = new Random(seed);

    for (int remaining = faultCount;
        remaining > 0 && verdict.isClean();
        remaining -= faultsPerCluster) {
      FileTrees.deleteTree(directory);
      RunSettings settings =
          new RunSettings(
              Files.createDirectory(directory),
              seeds.nextLong(),
              skipsClockSteps ? null : faketimeLibrary,
              usesTls);
      FaultRun.runOnLocalCluster(
          settings,
          load.createSettings(true),
          listEnabledTypes(),
          Math.min(remaining, faultsPerCluster),
          Duration.ofSeconds(faultDelaySeconds),
          verdict);
      System.err.println("Checked " + verdict.getStatistic("faults") + " faults.");
    }
  }
}
