package io.revmirror.systemtests.faults.worker;

import io.revmirror.client.Client;
import io.revmirror.client.ClientBuilder;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StoreClient;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.ReadMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The load of a mirror or a direct writer that uses the Java API. */
final class JavaWorkload implements Workload {
  /** Keeps several views open at all times, so that every pause and reload hits one. */
  private static final Duration SLOW_READ_DELAY = Duration.ofMillis(100);

  /** Low, because a barrier raises the floors of all mirrors, which could hide a stale read. */
  private static final double BARRIERS_PER_SECOND = 2;

  private final Environment environment;
  private final HistoryFile history;
  private final Client client;
  private final ReadRecorder reads;
  private final WriteRecorder writes;
  private final @Nullable Client feedClient;
  private final @Nullable FeedRecorder feed;

  JavaWorkload(WorkerConfig config, HistoryFile history) {
    this.history = history;
    Path tlsDirectory = config.tlsDirectory();
    environment =
        new ProxiedEnvironment(
            tlsDirectory == null ? null : TlsConfig.ofDirectory(tlsDirectory), config.proxyPorts());
    client = startClient(config, environment);
    Schema schema = new Schema(config.namespace());
    reads = new ReadRecorder(client, schema, config.keySpace(), history);
    writes = new WriteRecorder(client, schema, config.keySpace(), history);
    List<String> keyspaces = config.keyspaces().isEmpty() ? List.of("") : config.keyspaces();
    if (client instanceof Mirror mirror) {
      history.appendEvent(new Event.Scope(history.getProcess(), keyspaces));
      mirror.addListener(new NotificationRecorder(history).createListener(schema, keyspaces));
    }
    // A feed raises the minimum revision of its process, which could hide a mirror's stale read.
    if (!(client instanceof Mirror) || config.name().endsWith("-1")) {
      feedClient =
          configureBuilder(StoreClient.builder(), config, environment)
              .revisionFloor(new RevisionFloor())
              .connect();
      Path positionFile = config.directory().resolve(config.name() + "-feed-position");
      feed = new FeedRecorder(feedClient, schema, keyspaces, positionFile, history);
      Thread.ofPlatform().daemon().start(feed);
    } else {
      feed = null;
      feedClient = null;
    }
  }

  @Override
  public List<LoadGenerator> createWriteLoad(RandomGenerator seeds, double transactionsPerSecond) {
    LoadGenerator transactions =
        new LoadGenerator(transactionsPerSecond, seeds.nextLong(), this::runTransaction);
    List<LoadGenerator> load = new ArrayList<>(List.of(transactions));
    if (!(client instanceof Mirror)) {
      load.add(
          new LoadGenerator(transactionsPerSecond / 1000, seeds.nextLong(), writes::runBulkJob));
    }
    load.add(new LoadGenerator(BARRIERS_PER_SECOND, seeds.nextLong(), writes::runRevocation));
    return load;
  }

  @Override
  public List<LoadGenerator> createReadLoad(RandomGenerator seeds) {
    List<LoadGenerator> load = new ArrayList<>();
    load.add(createReads(100, seeds, ReadMode.FRESH, Duration.ZERO));
    load.add(createReads(40, seeds, ReadMode.TRANSACTION, Duration.ZERO));
    load.add(createReads(2, seeds, ReadMode.PINNED, Duration.ofSeconds(1)));
    load.add(new LoadGenerator(20, seeds.nextLong(), _ -> reads.countEverything()));
    if (client instanceof Mirror mirror) {
      load.add(createReads(400, seeds, ReadMode.DEFAULT, Duration.ZERO));
      load.add(createReads(40, seeds, ReadMode.DEFAULT, SLOW_READ_DELAY));
      load.add(createReads(20, seeds, ReadMode.AT_LEAST, Duration.ZERO));
      load.add(createReads(20, seeds, ReadMode.STALE, Duration.ZERO));
      load.add(new LoadGenerator(5, seeds.nextLong(), _ -> checkDigest(mirror)));
    }
    return load;
  }

  @Override
  public boolean commitAndRead(RandomGenerator random) {
    return writes.runTransaction(random) && reads.readItems(random, ReadMode.FRESH, Duration.ZERO);
  }

  @Override
  public boolean readEverything() {
    boolean hasRead = reads.readEverything();
    if (hasRead && feed != null) {
      feed.waitForRevision(reads.getLastRevision());
    }
    return hasRead;
  }

  @Override
  public void close() {
    if (feedClient != null) {
      feedClient.close();
    }
    client.close();
    environment.close();
  }

  private void runTransaction(RandomGenerator random) {
    if (writes.runTransaction(random) && random.nextInt(8) == 0) {
      reads.readItems(random, ReadMode.DEFAULT, Duration.ZERO);
    }
  }

  private LoadGenerator createReads(
      double readsPerSecond, RandomGenerator seeds, ReadMode mode, Duration delay) {
    return new LoadGenerator(
        readsPerSecond, seeds.nextLong(), random -> reads.readItems(random, mode, delay));
  }

  /** A mirror repairs a mismatch by reloading, which would otherwise hide its cause. */
  private void checkDigest(Mirror mirror) {
    if (mirror.getStatistics().digestMismatchCount() > 0) {
      history.appendEvent(
          new Event.Defect(history.getProcess(), "the mirror reported a digest mismatch"));
    }
  }

  private static Client startClient(WorkerConfig config, Environment environment) {
    if (config.role() == WorkerConfig.Role.DIRECT_WRITER) {
      return configureBuilder(StoreClient.builder(), config, environment).connect();
    }
    MirrorBuilder builder = configureBuilder(Mirror.builder(), config, environment);
    if (config.role() == WorkerConfig.Role.CACHING_MIRROR) {
      builder
          .cacheDirectory(config.directory().resolve(config.name() + "-cache"))
          .peerListenAddress("127.0.0.1:0");
    }
    if (!config.keyspaces().isEmpty()) {
      Schema schema = new Schema(config.namespace());
      builder.keyspaces(config.keyspaces().stream().map(schema::getKeyspacePrefix).toList());
    }
    return builder.start();
  }

  private static <B extends ClientBuilder<B>> B configureBuilder(
      B builder, WorkerConfig config, Environment environment) {
    return builder
        .endpoints(config.endpoints())
        .clientName(config.name())
        .provider(new DefaultClientProvider(environment, new CompressionPolicy(4096)))
        .commitTimeout(Event.Attempt.TIMEOUT);
  }
}
