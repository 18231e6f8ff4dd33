package io.revmirror.bench.coordinator;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.check.HistoryChecker;
import io.revmirror.bench.data.DataProfile;
import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.Keyspace;
import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.driver.TargetWriter;
import io.revmirror.bench.driver.etcd.EtcdCluster;
import io.revmirror.bench.driver.revmirror.RevmirrorCluster;
import io.revmirror.bench.driver.revmirror.RevmirrorSystem;
import io.revmirror.bench.driver.revmirror.RevmirrorWriter;
import io.revmirror.bench.echo.EchoServer;
import io.revmirror.bench.network.EmulatedNetwork;
import io.revmirror.bench.report.Latencies;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.ResourceStack;
import io.revmirror.bench.system.TemporaryDirectory;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.TargetName;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Starts the store and the workers of one run, loads the data, and reports those conditions. */
final class RunSetup {
  private final ScenarioCommand scenario;
  private final ScenarioOptions options;
  private final ResourceStack resources;
  private final Report report;

  RunSetup(ScenarioCommand scenario, ResourceStack resources, Report report) {
    this.scenario = scenario;
    this.resources = resources;
    this.report = report;
    options = scenario.getOptions();
  }

  Coordinator startCoordinator() throws Exception {
    Dataset dataset = options.createDataset();
    Path directory =
        options.directory != null
            ? Files.createDirectories(options.directory)
            : resources.addResource(new TemporaryDirectory()).getPath();
    reportConditions(dataset);
    Function<WorkerLink, String> getEchoEndpoints = prepareEchoServers(directory);
    TargetCluster cluster = options.endpoints == null ? startCluster(directory) : null;
    String endpoints = cluster != null ? cluster.getEndpoints() : requireNonNull(options.endpoints);
    TargetWriter writer =
        resources.addResource(
            options.target.createSystem().openWriter(endpoints, options.workerOptions.getTls()));
    WorkerPool workers = resources.addResource(new WorkerPool(options, countWorkers()));

    if (options.partialMirrors.mirrorCount > 0) {
      Progress.printLine("creating " + Keyspace.COUNT + " keyspaces");
      ((RevmirrorWriter) writer).createKeyspaces(Keyspace.listKeyspaces(dataset));
    }
    long loadStartNanos = System.nanoTime();
    HistoryChecker checker = new DatasetLoader(dataset, writer).prepareStore();
    checker.setUndoneInsertsAllowed(options.target == TargetName.ETCD);
    report.putNumber("load_seconds", Timing.getSecondsSince(loadStartNanos));

    long mirrorStartNanos = System.nanoTime();
    reportStartTimes(
        workers.setUpWorkers(
            options.target,
            scenario.restartsMirrors(),
            (role, roleIndex) -> routeWorker(role, roleIndex, endpoints),
            getEchoEndpoints,
            dataset));
    report.putNumber("mirror_start_seconds", Timing.getSecondsSince(mirrorStartNanos));
    return new Coordinator(
        options,
        new LoadedStore(
            dataset,
            endpoints,
            options.workerOptions.getTls(),
            writer,
            Optional.ofNullable(cluster)),
        workers,
        checker);
  }

  private void reportStartTimes(List<WorkerPool.StartTime> startTimes) {
    Latencies latencies = new Latencies();
    Map<String, Long> slowestMillisByHost = new TreeMap<>();
    for (WorkerPool.StartTime start : startTimes) {
      if (start.role() == WorkerRole.MIRROR) {
        latencies.recordNanos(Math.round(start.seconds() * Timing.NANOS_PER_SECOND));
        slowestMillisByHost.merge(start.host(), Math.round(start.seconds() * 1000), Math::max);
      }
    }
    report.putNumber("mirror_start_p50_seconds", latencies.getPercentileMillis(50) / 1000);
    report.putNumber("mirror_start_p90_seconds", latencies.getPercentileMillis(90) / 1000);
    report.putValue("mirror_start_ms_by_host", slowestMillisByHost);
  }

  private String routeWorker(WorkerRole role, int roleIndex, String endpoints) {
    EmulatedNetwork network = scenario.getNetwork();
    return scenario.hasClientProxies()
        ? network.insertClientProxies(network.getWorkerLink(role, roleIndex), endpoints, resources)
        : endpoints;
  }

  private TargetCluster startCluster(Path directory) throws Exception {
    Progress.printLine("starting " + TargetCluster.NODE_COUNT + " store nodes in " + directory);
    TargetCluster cluster =
        resources.addResource(
            switch (options.target) {
              case REVMIRROR -> new RevmirrorCluster(directory, scenario.getReplicaCount());
              case ETCD -> new EtcdCluster(options.etcdBinary, directory);
            });
    if (scenario.hasPeerProxies()) {
      scenario.getNetwork().insertPeerProxies(cluster, resources);
    }
    cluster.startNodes();
    return cluster;
  }

  private Map<WorkerRole, Integer> countWorkers() {
    Map<WorkerRole, Integer> counts =
        new EnumMap<>(Map.of(WorkerRole.DIRECT_WRITER, 1, WorkerRole.MIRROR, options.mirrorCount));
    counts.put(WorkerRole.PARTIAL_PROCESS, options.partialMirrors.getProcessCount());
    scenario
        .getAdditionalWorkerCounts()
        .forEach((role, count) -> counts.merge(role, count, Integer::sum));
    return counts;
  }

  private Function<WorkerLink, String> prepareEchoServers(Path directory) throws IOException {
    String echoEndpoints = options.echoEndpoints;
    if (echoEndpoints != null) {
      return _ -> echoEndpoints;
    }
    Endpoint address = new Endpoint(options.getListenEndpoint().host(), 0);
    int port =
        resources.addResource(EchoServer.startServer(address, directory)).getEndpoint().port();
    return link -> new Endpoint(link.getCoordinatorHost(), port).toString();
  }

  private void reportConditions(Dataset dataset) {
    DataProfile profile = DataProfile.measureDataset(dataset);
    report.putValue("target", options.target.name().toLowerCase(Locale.ROOT));
    report.putValue("mirrors", options.mirrorCount);
    report.putValue("records", options.recordCount);
    report.putValue("seed", options.seed);
    report.putValue("tls", options.workerOptions.getTls() != null);
    report.putValue("coordinator_cores", Runtime.getRuntime().availableProcessors());
    report.putNumber("mean_record_bytes", profile.meanRecordBytes());
    report.putNumber("compression_ratio", profile.compressionRatio());
    report.putValue("client_library", RevmirrorSystem.getLibraryName());
  }
}
