package io.revmirror.bench.coordinator;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.system.SocketServer;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.PartialMirrorSettings;
import io.revmirror.bench.worker.TargetName;
import io.revmirror.bench.worker.WorkerMessage;
import io.revmirror.bench.worker.WorkerProcesses;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The connected workers of a run. Direct writers, heavy clients and paused mirrors always run on
 * the coordinator's machine; the others do too, unless {@code --listen} makes the pool wait for
 * those of other machines.
 */
final class WorkerPool implements AutoCloseable {
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(30);
  private static final int ACCEPT_POLL_MILLIS = 500;

  /** A call to the worker at {@code workerIndex}. */
  @FunctionalInterface
  interface WorkerCall<T> {
    T callWorker(int workerIndex, WorkerLink link) throws IOException;
  }

  private final Map<WorkerRole, Integer> workerCounts;
  private final PartialMirrorSettings partialMirrors;
  private final int totalCount;
  private final ServerSocket listener;
  private final WorkerProcesses localProcesses;
  private final List<WorkerLink> links = new CopyOnWriteArrayList<>();
  private final List<WorkerMessage.Setup> setups = new ArrayList<>();

  /** Listens and starts the local workers; {@code workerCounts} must iterate in role order. */
  WorkerPool(ScenarioOptions options, Map<WorkerRole, Integer> workerCounts) throws IOException {
    this.workerCounts = workerCounts;
    partialMirrors = options.partialMirrors.createSettings();
    totalCount = workerCounts.values().stream().mapToInt(Integer::intValue).sum();
    listener = SocketServer.openListener(options.getListenEndpoint());
    InetAddress localHost =
        listener.getInetAddress().isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : listener.getInetAddress();
    int localCount =
        options.listenAddress == null
            ? totalCount
            : workerCounts.getOrDefault(WorkerRole.DIRECT_WRITER, 0)
                + workerCounts.getOrDefault(WorkerRole.PAUSED_MIRROR, 0)
                + workerCounts.getOrDefault(WorkerRole.HEAVY_CLIENT, 0);
    localProcesses =
        new WorkerProcesses(
            new Endpoint(localHost.getHostAddress(), listener.getLocalPort()),
            localCount,
            options.workerOptions);
  }

  /** The time that the worker on {@code host} took to open its client. */
  record StartTime(WorkerRole role, String host, double seconds) {}

  /** Waits for all workers, assigns their roles and waits until each has opened its client. */
  List<StartTime> setUpWorkers(
      TargetName target,
      boolean hasRestarts,
      BiFunction<WorkerRole, Integer, String> getEndpoints,
      Function<WorkerLink, String> getEchoEndpoints,
      Dataset dataset)
      throws Exception {
    Progress.printLine("waiting for " + totalCount + " worker processes");
    listener.setSoTimeout(ACCEPT_POLL_MILLIS);
    Timing.waitUntil(totalCount + " worker processes", JOIN_TIMEOUT, this::acceptWorkers);
    if (!hasRestarts) {
      listener.close();
    }
    sortLinks();
    workerCounts.forEach(
        (role, roleCount) -> {
          for (int roleIndex = 0; roleIndex < roleCount; roleIndex++) {
            setups.add(
                new WorkerMessage.Setup(
                    role,
                    roleIndex,
                    roleCount,
                    hasRestarts,
                    target,
                    getEndpoints.apply(role, roleIndex),
                    getEchoEndpoints.apply(links.get(setups.size())),
                    dataset.getSeed(),
                    dataset.getRecordCount(),
                    partialMirrors));
          }
        });
    Progress.printLine("starting the mirrors");
    long startNanos = System.nanoTime();
    return callWorkers(
        totalCount,
        (index, link) -> {
          link.sendRequest(setups.get(index), SETUP_TIMEOUT);
          return new StartTime(
              setups.get(index).role(), link.getWorkerHost(), Timing.getSecondsSince(startNanos));
        });
  }

  private boolean acceptWorkers() throws IOException {
    try {
      while (links.size() < totalCount) {
        links.add(new WorkerLink(listener.accept()));
      }
      return true;
    } catch (SocketTimeoutException noConnection) {
      localProcesses.requireAllRunning();
      return false;
    }
  }

  /** Puts local workers first, then takes the machines in turn, so each role spreads over them. */
  private void sortLinks() {
    Map<Long, Integer> countsByLaunchId = new HashMap<>();
    Map<WorkerLink, Integer> turns = new HashMap<>();
    for (WorkerLink link : links) {
      long launchId = link.getHello().launchId();
      turns.put(
          link,
          launchId == localProcesses.getLaunchId()
              ? 0
              : countsByLaunchId.merge(launchId, 1, Integer::sum));
    }
    links.sort(Comparator.comparing(link -> requireNonNull(turns.get(link))));
  }

  WorkerMessage.Setup getSetup(int workerIndex) {
    return setups.get(workerIndex);
  }

  /** Ends a local worker, and returns the link to its successor once that has opened its client. */
  WorkerLink restartWorker(int workerIndex) throws IOException {
    try (WorkerLink previous = links.get(workerIndex)) {
      previous.sendRequest(new WorkerMessage.CloseClient(), SETUP_TIMEOUT);
    }
    localProcesses.removeProcess(links.get(workerIndex).getHello().pid());
    localProcesses.startProcess();
    // New processes are interchangeable until their setup.
    listener.setSoTimeout(Math.toIntExact(JOIN_TIMEOUT.toMillis()));
    WorkerLink link = new WorkerLink(listener.accept());
    links.set(workerIndex, link);
    link.sendRequest(setups.get(workerIndex), SETUP_TIMEOUT);
    return link;
  }

  WorkerLink getFirstLink(WorkerRole role) {
    return links.get(setups.stream().map(WorkerMessage.Setup::role).toList().indexOf(role));
  }

  int getWorkerCount() {
    return totalCount;
  }

  /** Returns the processes with {@code role} that this pool started. */
  List<ProcessHandle> getLocalProcesses(WorkerRole role) {
    return IntStream.range(0, totalCount)
        .filter(index -> setups.get(index).role() == role)
        .mapToObj(index -> links.get(index).getHello())
        .filter(hello -> hello.launchId() == localProcesses.getLaunchId())
        .flatMap(hello -> localProcesses.findProcess(hello.pid()).stream())
        .toList();
  }

  /** Calls every worker, {@code threadCount} at a time, and returns the results in worker order. */
  <T> List<T> callWorkers(int threadCount, WorkerCall<T> call) throws InterruptedException {
    Map<Integer, T> results = Collections.synchronizedMap(new TreeMap<>());
    Tasks.runForEach(
        IntStream.range(0, totalCount).boxed().toList(),
        threadCount,
        index -> results.put(index, call.callWorker(index, links.get(index))));
    return List.copyOf(results.values());
  }

  @Override
  public void close() throws IOException {
    localProcesses.close();
    listener.close();
    for (WorkerLink link : links) {
      link.close();
    }
  }
}
