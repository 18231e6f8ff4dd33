package io.revmirror.systemtests.simulation.workload;

import io.revmirror.client.Client;
import io.revmirror.client.ClientBuilder;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.RejectedException;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.UnboundedExecutor;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.ScopedQuery;
import io.revmirror.systemtests.simulation.model.ItemQuery;
import io.revmirror.systemtests.simulation.model.ViewRecord;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * One start of an application process, with a full mirror, a partial one and a direct client that
 * share a floor.
 */
final class Application {
  private static final List<Path> CACHE_DIRECTORIES =
      List.of(Path.of("/cache"), Path.of("/cache2"));

  final SimulatedProcess process;
  final Mirror mirror;
  final Mirror partialMirror;
  final StoreClient directClient;
  final List<String> keyspaces;
  private final ClientHistory history;
  private final List<Endpoint> endpoints;
  private final EventLoop mainLoop;
  private int runningOperationCount;
  private boolean stopping;

  Application(
      SimulatedProcess process,
      List<Endpoint> endpoints,
      List<String> keyspaces,
      ClientHistory history) {
    this.keyspaces = keyspaces;
    this.history = history;
    this.process = process;
    this.endpoints = endpoints;
    mainLoop = process.createEventLoop("main");
    RevisionFloor floor = new RevisionFloor();
    Executor callbacks = process.createWorkerPool("callbacks", Integer.MAX_VALUE);
    // Like the default executor, it lets a task block on a store client's view.
    UnboundedExecutor executor =
        task -> callbacks.execute(() -> ApplicationThread.start(process, task));
    // Each mirror sometimes finds the cache that the other one has written.
    List<Path> directories =
        process.getRandom().nextInt(8) > 0 ? CACHE_DIRECTORIES : CACHE_DIRECTORIES.reversed();
    mirror =
        configureBuilder(drawBuilder(directories.getFirst()), endpoints, floor, executor).start();
    partialMirror =
        configureBuilder(drawBuilder(directories.getLast()), endpoints, floor, executor)
            .keyspaces(keyspaces)
            .start();
    directClient = configureBuilder(StoreClient.builder(), endpoints, floor, executor).connect();
    mirror.addListener(new RecordingListener(history));
    partialMirror.addListener(new RecordingListener(history, keyspaces));
  }

  List<Client> getClients() {
    return List.of(mirror, partialMirror, directClient);
  }

  /** Runs {@code queries} on a view of {@code client}, and records which it has refused. */
  ViewRecord runQueries(Client client, View view, Collection<ItemQuery> queries) {
    return Schema.runQueries(
        process.getHost(),
        view,
        queries,
        query ->
            client.equals(partialMirror)
                ? runScopedQuery(view, query)
                : Schema.runQuery(view, query));
  }

  private Object runScopedQuery(View view, ItemQuery query) {
    Object result = null;
    boolean wasRefused = false;
    try {
      result = Schema.runQuery(view, query);
    } catch (RejectedException e) {
      if (e.getCode() != ErrorCode.OUT_OF_SCOPE) {
        throw e;
      }
      wasRefused = true;
    }
    history.scopedQueries.add(new ScopedQuery(keyspaces, Schema.getKeyPrefix(query), wasRefused));
    SimulationLog.recordEvent(wasRefused ? "query out of scope" : "query in scope", query);
    return result;
  }

  private MirrorBuilder drawBuilder(Path cacheDirectory) {
    MirrorBuilder builder = Mirror.builder();
    if (process.getRandom().nextInt(4) > 0) {
      builder.cacheDirectory(cacheDirectory);
    }
    if (process.getRandom().nextInt(4) > 0) {
      builder.peerListenAddress(process.getHost() + ":0");
    }
    return builder;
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

  /** Closes the clients while their operations are still running. */
  void closeClients(Runnable onClosed) {
    stopping = true;
    startOperation(
        () -> {
          getClients().forEach(Client::close);
          mainLoop.execute(onClosed);
        });
  }

  private <B extends ClientBuilder<B>> B configureBuilder(
      B builder, List<Endpoint> endpoints, RevisionFloor floor, Executor executor) {
    return builder
        .endpoints(endpoints)
        .clientName(process.getHost())
        .provider(
            new DefaultClientProvider(
                process, new CompressionPolicy(256, 2048L * process.getRandom().nextInt(2))))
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
              KEYSPACE_NOT_FOUND,
              CONFLICT,
              OUTCOME_UNKNOWN ->
              true;
          // A count guard of the partial mirror may name an index that it does not hold.
          case OUT_OF_SCOPE -> failure.getMessage().startsWith("no index named");
          case CLOSED -> stopping;
          default -> failure instanceof UnavailableException;
        };
    if (!isExpected) {
      throw failure;
    }
  }
}
