package io.revmirror.systemtests.simulation.workload;

import io.revmirror.client.ClientBuilder;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.UnboundedExecutor;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;

/** One start of an application process, with a mirror and a direct client that share a floor. */
final class Application {
  private static final Path CACHE_DIRECTORY = Path.of("/cache");

  final SimulatedProcess process;
  final Mirror mirror;
  final StoreClient directClient;
  private final List<Endpoint> endpoints;
  private final EventLoop mainLoop;
  private int runningOperationCount;
  private boolean stopping;

  Application(SimulatedProcess process, List<Endpoint> endpoints, ClientHistory history) {
    this.process = process;
    this.endpoints = endpoints;
    mainLoop = process.createEventLoop("main");
    RevisionFloor floor = new RevisionFloor();
    Executor callbacks = process.createWorkerPool("callbacks", Integer.MAX_VALUE);
    // Like the default executor, it lets a task block on a store client's view.
    UnboundedExecutor executor =
        task -> callbacks.execute(() -> ApplicationThread.start(process, task));
    MirrorBuilder builder = Mirror.builder();
    if (process.getRandom().nextInt(4) > 0) {
      builder.cacheDirectory(CACHE_DIRECTORY);
    }
    if (process.getRandom().nextInt(4) > 0) {
      builder.peerListenAddress(process.getHost() + ":0");
    }
    mirror = configureBuilder(builder, endpoints, floor, executor).start();
    directClient = configureBuilder(StoreClient.builder(), endpoints, floor, executor).connect();
    mirror.addListener(new RecordingListener(history));
  }

  boolean isRunning() {
    return process.isAlive() && !stopping;
  }

  int getRunningOperationCount() {
    return process.isAlive() ? runningOperationCount : 0;
  }

  /**
   * Returns whether {@code failure} correctly asks for other endpoints: the client has selected no
   * cluster yet, and at most half of its endpoints are still among {@code members}.
   */
  boolean needsNewEndpoints(RevmirrorException failure, List<Endpoint> members) {
    long memberCount = endpoints.stream().filter(members::contains).count();
    return 2 * memberCount <= endpoints.size()
        && failure.getMessage().contains("no cluster has a majority of the endpoints");
  }

  /** Runs {@code operation} on a new application thread. */
  void startOperation(Runnable operation) {
    runningOperationCount++;
    ApplicationThread.start(
        process,
        () -> {
          try {
            operation.run();
          } catch (RevmirrorException e) {
            requireExpectedFailure(e);
          }
          runningOperationCount--;
        });
  }

  /** Closes both clients while their operations are still running. */
  void closeClients(Runnable onClosed) {
    stopping = true;
    startOperation(
        () -> {
          mirror.close();
          directClient.close();
          mainLoop.execute(onClosed);
        });
  }

  private <B extends ClientBuilder<B>> B configureBuilder(
      B builder, List<Endpoint> endpoints, RevisionFloor floor, Executor executor) {
    return builder
        .endpoints(endpoints)
        .clientName(process.getHost())
        .provider(new DefaultClientProvider(process))
        .revisionFloor(floor)
        .executor(executor);
  }

  private void requireExpectedFailure(RevmirrorException failure) {
    SimulationLog.recordEvent(
        "failure " + failure.getCode(), process.getHost() + " " + failure.getMessage());
    boolean isExpected =
        switch (failure.getCode()) {
          case GUARD_FAILED,
              UNIQUE_VIOLATION,
              INDEX_NOT_FOUND,
              INDEX_FAILED,
              CONFLICT,
              OUTCOME_UNKNOWN ->
              true;
          case CLOSED -> stopping;
          default -> failure instanceof UnavailableException;
        };
    if (!isExpected) {
      throw failure;
    }
  }
}
