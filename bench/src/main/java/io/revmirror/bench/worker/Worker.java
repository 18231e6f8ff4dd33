package io.revmirror.bench.worker;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.check.Violations;
import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.driver.TargetClient;
import io.revmirror.bench.driver.TargetMirror;
import io.revmirror.bench.driver.TargetSystem;
import io.revmirror.bench.driver.revmirror.RevmirrorMirror;
import io.revmirror.bench.driver.revmirror.RevmirrorSystem;
import io.revmirror.bench.echo.EchoClient;
import io.revmirror.bench.system.Timing;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The state of a worker process that outlives a phase: its role, data set and client. */
public final class Worker {
  static final String HOST_NAME_PROPERTY = "revmirror.bench.hostName";

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);

  private final WorkerMessage.Setup setup;
  private final String localHost;
  private final @Nullable TlsConfig tls;
  private final Dataset dataset;
  private final EchoClient echoClient;
  private final List<PartialMirror> partialMirrors;
  private volatile @Nullable TargetClient client;

  Worker(WorkerMessage.Setup setup, String localHost, @Nullable TlsConfig tls)
      throws InterruptedException {
    this.localHost = localHost;
    this.setup = setup;
    this.tls = tls;
    echoClient = new EchoClient(Endpoint.parseList(setup.echoEndpoints()));
    dataset = new Dataset(setup.seed(), setup.recordCount());
    TargetSystem system = setup.target().createSystem();
    client =
        switch (setup.role()) {
          case DIRECT_WRITER -> system.openWriter(setup.endpoints(), tls);
          case MIRROR ->
              setup.hasCacheDirectory()
                  ? openCachedMirror()
                  : system.openMirror(setup.endpoints(), tls);
          case PASSIVE_MIRROR, PAUSED_MIRROR, HEAVY_CLIENT ->
              system.openMirror(setup.endpoints(), tls);
          case COLD_MIRROR, PARTIAL_PROCESS -> null;
        };
    partialMirrors =
        setup.role() == WorkerRole.PARTIAL_PROCESS
            ? PartialMirror.openMirrors(setup, dataset, tls)
            : List.of();
  }

  public WorkerMessage.Setup getSetup() {
    return setup;
  }

  public Dataset getDataset() {
    return dataset;
  }

  /** Returns the address from which this worker reaches the coordinator. */
  public String getLocalHost() {
    return localHost;
  }

  public @Nullable TlsConfig getTls() {
    return tls;
  }

  public EchoClient getEchoClient() {
    return echoClient;
  }

  public TargetClient getClient() {
    return requireNonNull(client, "the worker has no client");
  }

  public TargetMirror getMirror() {
    return (TargetMirror) getClient();
  }

  public List<PartialMirror> getPartialMirrors() {
    return partialMirrors;
  }

  /** Returns a builder with this worker's endpoints and certificates, for {@link #setMirror}. */
  public MirrorBuilder createMirrorBuilder() {
    return RevmirrorSystem.createMirrorBuilder(setup.endpoints(), tls);
  }

  /** Closes the client, if there is one. */
  public void closeClient() {
    TargetClient previous = client;
    client = null;
    if (previous != null) {
      previous.close();
    }
  }

  /** Gives a worker without a client its mirror. */
  public void setMirror(TargetMirror mirror) {
    client = mirror;
  }

  /** The workers of one machine share a temporary directory, which outlives each of them. */
  private TargetMirror openCachedMirror() {
    Path directory = Path.of(System.getProperty("java.io.tmpdir"), "mirror-" + setup.roleIndex());
    return new RevmirrorMirror(createMirrorBuilder().cacheDirectory(directory).connect());
  }

  int getSourceNodeId() {
    return client instanceof TargetMirror mirror ? mirror.getSourceNodeId() : 0;
  }

  long getReloadCount() {
    return listMirrors().stream().mapToLong(TargetMirror::getReloadCount).sum();
  }

  /** Repeats a fresh read until it is answered, and checks that it has {@code storeRevision}. */
  void checkFreshRead(long storeRevision, Violations violations) throws Exception {
    for (TargetMirror mirror : listMirrors()) {
      long revision = waitForFreshRevision(mirror);
      if (revision < storeRevision) {
        violations.addViolation(
            "a fresh read has revision %d, but the store had %d"
                .formatted(revision, storeRevision));
      }
    }
  }

  /** Repeats a fresh read until the mirror answers it, and returns its revision. */
  public long waitForFreshRevision() throws Exception {
    return waitForFreshRevision(getMirror());
  }

  private List<? extends TargetMirror> listMirrors() {
    return client instanceof TargetMirror mirror
        ? List.of(mirror)
        : partialMirrors.stream().map(PartialMirror::mirror).toList();
  }

  private static long waitForFreshRevision(TargetMirror mirror) throws Exception {
    AtomicLong revision = new AtomicLong();
    Timing.waitUntil(
        "a fresh read",
        CATCH_UP_TIMEOUT,
        () -> {
          revision.set(mirror.readFreshRevision());
          return revision.get() != TargetMirror.REFUSED;
        });
    return revision.get();
  }
}
