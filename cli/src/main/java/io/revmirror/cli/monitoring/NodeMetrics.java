package io.revmirror.cli.monitoring;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.UpgradeState;
import io.revmirror.protocol.cluster.QuotaStatus;
import io.revmirror.protocol.read.KeyspacesReply;
import io.revmirror.server.StoreNode;
import io.revmirror.server.service.StoreService;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Prometheus metrics of one node. Most gauges show the status taken for the latest scrape. */
final class NodeMetrics implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMetrics.class);
  private static final String PREFIX = "revmirror.";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final MultiGauge followerLag =
      registerMultiGauge("follower.lag.entries", "Log entries that a follower has yet to sync");
  private final MultiGauge mirrorCounts =
      registerMultiGauge("mirrors", "Mirrors that probe this node");
  private final MultiGauge mirrorServing =
      registerMultiGauge(
          "mirror.serving", "1 if a mirror has recently reported that it serves default reads");
  private final MultiGauge indexProgress =
      registerMultiGauge(
          "index.build.ratio", "Fraction of the covered rows that an index build has passed");
  private final MultiGauge keyspaceRows = registerMultiGauge("keyspace.rows", "Rows of a keyspace");
  private final MultiGauge keyspaceReady =
      registerMultiGauge("keyspace.ready", "1 if this node serves a keyspace to partial mirrors");
  private final MultiGauge keyspaceSubscribers =
      registerMultiGauge(
          "keyspace.subscribers",
          "Partial mirrors and watchers that stream a keyspace from this node");
  private volatile Supplier<List<KeyspacesReply.Entry>> keyspaceSupplier = List::of;
  private volatile @Nullable NodeStatus latestStatus;

  NodeMetrics(StoreNode node) {
    List.of(gcMetrics, new JvmMemoryMetrics(), new ProcessorMetrics(), new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    Gauge.builder(PREFIX + "ready", () -> node.isReady() ? 1 : 0)
        .description("1 if the node is verified and has recently caught up with a majority")
        .register(registry);
    registerStatusGauges();
    registerResourceGauges();
    FunctionCounter.builder(
            PREFIX + "snapshot.served.bytes",
            this,
            _ -> latestStatus == null ? 0 : (double) latestStatus.replica().servedSnapshotBytes())
        .description("Snapshot bytes sent to mirrors, nodes and backups")
        .register(registry);
    DiskTasks.handleResult(
        node.getService(),
        Runnable::run,
        this::bindService,
        failure -> LOGGER.debug("The node did not start", failure));
  }

  synchronized void updateStatus(NodeStatus status) {
    latestStatus = status;
    List<KeyspacesReply.Entry> keyspaces = keyspaceSupplier.get();
    setKeyspaceRows(keyspaceRows, keyspaces, KeyspacesReply.Entry::rowCount);
    setKeyspaceRows(
        keyspaceReady,
        keyspaces,
        keyspace -> keyspace.progressPercent() == KeyspacesReply.READY_PERCENT ? 1 : 0);
    setKeyspaceRows(keyspaceSubscribers, keyspaces, KeyspacesReply.Entry::subscriberCount);
    setRows(
        followerLag,
        status.followers(),
        follower ->
            MultiGauge.Row.of(
                Tags.of("follower", String.valueOf(follower.nodeId())), follower.lagEntries()));
    setRows(
        mirrorCounts,
        status.mirrors().stream()
            .collect(Collectors.groupingBy(MirrorStatus::state, Collectors.counting()))
            .entrySet(),
        count -> MultiGauge.Row.of(Tags.of("state", count.getKey()), count.getValue()));
    setRows(
        mirrorServing,
        status.mirrors().stream()
            .filter(MirrorStatus::holdsCopy)
            .collect(
                Collectors.toMap(
                    NodeMetrics::getMirrorTags, MirrorStatus::servesReads, Boolean::logicalAnd))
            .entrySet(),
        mirror -> MultiGauge.Row.of(mirror.getKey(), mirror.getValue() ? 1 : 0));
    setRows(
        indexProgress,
        status.indexes(),
        index ->
            MultiGauge.Row.of(
                Tags.of("index", index.name(), "state", index.state().name()),
                index.coveredRowCount() == 0
                    ? 1
                    : (double) index.indexedRowCount() / index.coveredRowCount()));
  }

  synchronized String formatMetrics() {
    return registry.scrape();
  }

  @Override
  public void close() {
    gcMetrics.close();
    registry.close();
  }

  private void registerStatusGauges() {
    registerGauge(
        "is.leader",
        "1 if the node is the leader and accepts commits",
        status -> status.acceptsCommits() ? 1 : 0);
    registerGauge(
        "is.recovering",
        "1 until the node has proved that its disk is current",
        status -> status.role() == NodeRole.RECOVERING ? 1 : 0);
    registerGauge(
        "is.replica",
        "1 if the node is a replica, which never votes",
        status -> status.topology().isReplica(status.nodeId()) ? 1 : 0);
    registerGauge("term", "Raft term", status -> status.topology().term());
    registerGauge("revision", "Applied revision", status -> status.replica().revision());
    registerGauge(
        "log.revision", "Revision at the end of the log", status -> status.log().revision());
    registerGauge(
        "cluster.upgraded",
        "1 once the rolling upgrade has completed",
        status -> status.upgrade() == UpgradeState.COMPLETE ? 1 : 0);
    registerGauge(
        "oldest.revision",
        "Lowest revision from which a stream can resume",
        status -> status.replica().oldestRevision());
    registerGauge("rows", "Number of rows", status -> status.replica().rowCount());
    registerGauge(
        "data.bytes",
        "Total length of all keys and values",
        status -> status.replica().dataBytes());
    registerGauge(
        "memory.bytes",
        "Off-heap memory of rows and indexes",
        status -> status.replica().memoryBytes());
    registerGauge(
        "disk.bytes",
        "Size of the log and the checkpoints",
        status -> status.replica().diskBytes());
    registerGauge(
        "divergent.peers",
        "Peers whose digest differs",
        status -> status.replica().divergentNodeIds().size());
    registerGauge(
        "mirrors.max.lag.revisions",
        "Largest lag of a mirror behind this node",
        status -> getMaxLag(status, MirrorStatus::holdsCopy));
    registerGauge(
        "backups",
        "Continuous backups that stream from this node",
        status -> status.mirrors().stream().filter(MirrorStatus::savesBackup).count());
    registerGauge(
        "backups.max.lag.revisions",
        "Most revisions that a continuous backup on this node cannot restore yet",
        status -> getMaxLag(status, MirrorStatus::savesBackup));
  }

  private static long getMaxLag(NodeStatus status, Predicate<MirrorStatus> filter) {
    return status.mirrors().stream()
        .filter(filter)
        .mapToLong(MirrorStatus::lagRevisions)
        .max()
        .orElse(0);
  }

  private void registerResourceGauges() {
    registerGauge(
        "writes.restricted",
        "1 if the node leads and a quota makes it refuse growing writes",
        status -> status.writesRestricted() ? 1 : 0);
    registerQuotaGauge(
        "memory.used.bytes",
        "Off-heap memory of the current rows and indexes",
        QuotaStatus::memoryUsedBytes);
    registerQuotaGauge(
        "memory.quota.bytes",
        "Memory use at which growing writes are refused",
        QuotaStatus::memoryQuotaBytes);
    registerQuotaGauge(
        "disk.used.bytes", "Size of the log and the newest checkpoint", QuotaStatus::diskUsedBytes);
    registerQuotaGauge(
        "disk.quota.bytes",
        "Disk use at which growing writes are refused",
        QuotaStatus::diskQuotaBytes);
    registerQuotaGauge(
        "disk.space.low",
        "1 if the file system has too little free space",
        quota -> quota.diskSpaceLow() ? 1 : 0);
    registerGauge(
        "checkpoint.consecutive.failures",
        "Checkpoints that failed since the last one was written",
        NodeStatus::checkpointFailureCount);
    registerGauge(
        "certificate.expiry.timestamp.seconds",
        "Expiry of the certificate in use, or 0 without TLS",
        status -> status.certificateExpiryMillis() / 1000);
  }

  private void registerQuotaGauge(
      String name, String description, ToLongFunction<QuotaStatus> valueGetter) {
    registerGauge(name, description, status -> valueGetter.applyAsLong(status.quota()));
  }

  private void bindService(StoreService service) {
    keyspaceSupplier = service::listKeyspaces;
    RuleMetrics.registerMeters(registry, service);
    CommitMetrics commitMetrics = new CommitMetrics(registry);
    service.setCommitObserver(commitMetrics, commitMetrics::getRecentLatency);
    Gauge.builder(PREFIX + "connections", service::getConnectionCount)
        .description("Open client connections")
        .register(registry);
  }

  private void registerGauge(
      String name, String description, ToLongFunction<NodeStatus> valueGetter) {
    Gauge.builder(
            PREFIX + name,
            () ->
                latestStatus == null ? Double.NaN : (double) valueGetter.applyAsLong(latestStatus))
        .description(description)
        .register(registry);
  }

  private MultiGauge registerMultiGauge(String name, String description) {
    return MultiGauge.builder(PREFIX + name).description(description).register(registry);
  }

  private static Tags getMirrorTags(MirrorStatus mirror) {
    return Tags.of(
        "mirror",
        mirror.name(),
        "host",
        mirror.address().host(),
        "id",
        String.valueOf(mirror.id()));
  }

  private static void setKeyspaceRows(
      MultiGauge gauge,
      List<KeyspacesReply.Entry> keyspaces,
      ToLongFunction<KeyspacesReply.Entry> valueGetter) {
    setRows(
        gauge,
        keyspaces,
        keyspace ->
            MultiGauge.Row.of(
                Tags.of("keyspace", Keys.toDisplayString(keyspace.prefix())),
                valueGetter.applyAsLong(keyspace)));
  }

  private static <T> void setRows(
      MultiGauge gauge, Collection<T> items, Function<T, MultiGauge.Row<?>> rowFactory) {
    gauge.register(items.stream().<MultiGauge.Row<?>>map(rowFactory).toList(), true);
  }
}
