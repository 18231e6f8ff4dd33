package io.revmirror.server.quota;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.MemoryUsage;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.cluster.QuotaDetails;
import io.revmirror.protocol.cluster.QuotaDetails.MemoryQuota;
import io.revmirror.protocol.cluster.QuotaStatus;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.storage.NodeStorage;
import io.revmirror.server.validation.WriteRestriction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the quotas of this node and its peers, and keeps what the node can discard within them.
 * Confined to the core loop.
 *
 * <p>With a memory quota of Q, the row history and open views may each add Q / 4. Once 1.5 Q is
 * reserved, rows must fit in memory that is already reserved. Installing a snapshot adds another Q.
 */
public final class QuotaMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuotaMonitor.class);
  private static final long MEASUREMENT_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final int nodeId;
  private final QuotaSource source;
  private final NodeStorage storage;
  private final Supplier<Engine> engineSupplier;
  private final EventLoop coreLoop;
  private final SortedMap<Integer, QuotaStatus> reports = new TreeMap<>();
  private final Map<Integer, QuotaDetails> detailsByNode = new HashMap<>();
  private final Map<Integer, Long> lastLogIndexByPeer = new HashMap<>();
  private final VoterMemoryQuotas memoryQuotas = new VoterMemoryQuotas();
  private List<MemoryQuota> savedMemoryQuotas;
  private boolean isSaving;
  private boolean isCheckpointOverdue;
  private Quotas quotas;
  private WriteRestriction restriction = WriteRestriction.NONE;
  private boolean wasRestricted;

  /** Blocks for the first measurement, and to read the saved quotas. */
  public QuotaMonitor(
      int nodeId,
      QuotaSource source,
      NodeStorage storage,
      Supplier<Engine> engineSupplier,
      EventLoop coreLoop) {
    this.nodeId = nodeId;
    this.source = source;
    this.storage = storage;
    this.engineSupplier = engineSupplier;
    this.coreLoop = coreLoop;
    try {
      quotas = source.measureQuotas(engineSupplier.get().getMemoryUsage().reservedBytes());
      savedMemoryQuotas = VoterMemoryQuotas.readFile(storage.getDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    memoryQuotas.addMissingQuotas(savedMemoryQuotas);
  }

  public void start() {
    applyQuotas(quotas);
  }

  public void onReport(int peerId, QuotaStatus report) {
    reports.put(peerId, report);
    memoryQuotas.setQuota(peerId, report.memoryQuotaBytes());
  }

  public void onLastLogIndex(int peerId, long lastLogIndex) {
    lastLogIndexByPeer.put(peerId, lastLogIndex);
  }

  public void onDetails(int peerId, QuotaDetails details) {
    detailsByNode.put(peerId, details);
    memoryQuotas.addMissingQuotas(details.memoryQuotas());
  }

  /** Returns the details for peers, unless this node knows no limit. */
  public Optional<QuotaDetails> createDetails() {
    List<MemoryQuota> limitedQuotas = memoryQuotas.listLimitedQuotas();
    return limitedQuotas.isEmpty() && quotas.equals(Quotas.UNLIMITED)
        ? Optional.empty()
        : Optional.of(createDetails(limitedQuotas));
  }

  /** Returns what this node refuses while it leads. */
  public WriteRestriction getRestriction() {
    return restriction;
  }

  /** Estimates the log size at which the first voter starts a checkpoint for its disk quota. */
  public long estimateOversizedLogBytes() {
    long minBytes = Long.MAX_VALUE;
    for (Map.Entry<Integer, QuotaStatus> report : reports.entrySet()) {
      QuotaDetails details = detailsByNode.get(report.getKey());
      long quotaBytes =
          Math.min(
              report.getValue().diskQuotaBytes(),
              details == null ? Long.MAX_VALUE : details.availableDiskBytes());
      minBytes = Math.min(minBytes, storage.getOversizedLogBytes(quotaBytes));
    }
    return minBytes;
  }

  public void updateRestriction(Membership membership, IntPredicate isPeerConnected) {
    engineSupplier.get().setMaxRetainedBytes(quotas.memoryBytes() / 4);
    storage.setRetainedShare(engineSupplier.get().getRetainedShare());
    QuotaStatus status = createStatus();
    onReport(nodeId, status);
    // Only deletes can make such a checkpoint fit, and the leader bounds them by the free space.
    boolean lacksCheckpointSpace =
        storage.getCheckpointFailureCount() > 0
            && QuotaRules.isAlmostFull(status, quotas.availableDiskBytes());
    isCheckpointOverdue = storage.checkOverdueCheckpoint() && !lacksCheckpointSpace;
    detailsByNode.put(nodeId, createDetails(List.of()));
    reports.keySet().removeIf(id -> !membership.isVoter(id));
    memoryQuotas.retainVoters(membership);
    restriction =
        QuotaRules.selectRestriction(
            status.memoryUsedBytes(),
            createEffectiveReports(),
            memoryQuotas.getQuotasByNode(),
            detailsByNode,
            membership,
            id -> id == nodeId || isPeerConnected.test(id));
  }

  public QuotaStatus createStatus() {
    Engine engine = engineSupplier.get();
    MemoryUsage memory = engine.getMemoryUsage();
    int maxRowBytes =
        memory.reservedBytes() < quotas.memoryBytes() * 3 / 2
            ? QuotaStatus.ANY_ROW_BYTES
            : engine.estimateReusableRowBytes(quotas.memoryBytes() / 16);
    long diskBytes = storage.getRequiredDiskBytes();
    return new QuotaStatus(
        Math.max(0, memory.allocatedBytes() - memory.retainedBytes()),
        quotas.memoryBytes(),
        maxRowBytes < Limits.MAX_KEY_BYTES + Limits.MAX_VALUE_BYTES
            ? maxRowBytes
            : QuotaStatus.ANY_ROW_BYTES,
        diskBytes,
        quotas.diskBytes(),
        diskBytes >= quotas.availableDiskBytes());
  }

  private SortedMap<Integer, QuotaStatus> createEffectiveReports() {
    long baseIndex = storage.getLogIndex().getBaseIndex();
    SortedMap<Integer, QuotaStatus> effectiveReports = new TreeMap<>(reports);
    effectiveReports.replaceAll(
        (id, report) ->
            lastLogIndexByPeer.getOrDefault(id, baseIndex) < baseIndex
                ? QuotaRules.predictStatusAfterDownload(
                    report,
                    QuotaRules.getAvailableBytes(detailsByNode.get(id)),
                    storage.getCatchUpBytes())
                : report);
    return effectiveReports;
  }

  private QuotaDetails createDetails(List<MemoryQuota> relayedQuotas) {
    long occupiedBytes = storage.getDiskBytes() - storage.getLogIndex().getUnwrittenBytes();
    return new QuotaDetails(
        quotas.availableDiskBytes(),
        relayedQuotas,
        isCheckpointOverdue,
        QuotaRules.computeFreeBytes(quotas.availableDiskBytes(), occupiedBytes));
  }

  private void applyQuotas(Quotas measured) {
    quotas = measured;
    long diskBytes = Math.min(measured.diskBytes(), measured.availableDiskBytes());
    storage.setDiskQuota(diskBytes, QuotaRules.addHeadroom(diskBytes));
    coreLoop.schedule(MEASUREMENT_INTERVAL_NANOS, this::startMeasurement);
  }

  private void startMeasurement() {
    logChange();
    saveMemoryQuotas();
    long reservedBytes = engineSupplier.get().getMemoryUsage().reservedBytes();
    DiskTasks.handleResult(
        storage.submitTask(() -> source.measureQuotas(reservedBytes)),
        coreLoop,
        this::applyQuotas,
        failure -> {
          LOGGER.warn("Node {} could not measure its quotas: {}", nodeId, failure.toString());
          applyQuotas(quotas);
        });
  }

  private void saveMemoryQuotas() {
    List<MemoryQuota> current = memoryQuotas.listLimitedQuotas();
    if (isSaving || !VoterMemoryQuotas.hasChanged(savedMemoryQuotas, current)) {
      return;
    }
    isSaving = true;
    DiskTasks.handleResult(
        storage.submitTask(
            () -> {
              VoterMemoryQuotas.writeFile(storage.getDirectory(), current);
              return current;
            }),
        coreLoop,
        saved -> {
          isSaving = false;
          savedMemoryQuotas = saved;
        },
        failure -> {
          isSaving = false;
          LOGGER.warn("Node {} could not save the memory quotas: {}", nodeId, failure.toString());
        });
  }

  private void logChange() {
    boolean isRestricted = !restriction.cause().isEmpty();
    if (isRestricted && !wasRestricted) {
      LOGGER.warn("Growing writes are refused: {}", restriction.cause());
    } else if (wasRestricted && !isRestricted) {
      LOGGER.info("Growing writes are accepted again");
    }
    wasRestricted = isRestricted;
  }
}
