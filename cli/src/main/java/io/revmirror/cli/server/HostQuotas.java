package io.revmirror.cli.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.revmirror.cli.command.UsageException;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.quota.QuotaSource;
import io.revmirror.server.quota.Quotas;
import io.revmirror.server.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a node's quotas from what its process can really use.
 *
 * <p>Each quota is two fifths of the capacity. For memory, {@code QuotaMonitor} accounts for the
 * rest. On disk it holds the next checkpoint, and the files that downloads still read.
 *
 * @param sharingNodeCount the members on this host, which share its memory and disk equally
 * @param memoryQuotaBytes replaces the derived quota, unless it is null
 * @param diskQuotaBytes likewise
 */
record HostQuotas(
    Path dataDirectory,
    int sharingNodeCount,
    @Nullable Long memoryQuotaBytes,
    @Nullable Long diskQuotaBytes)
    implements QuotaSource {
  private static final long MIN_QUOTA_BYTES = 16 << 20;

  /** A segment is deleted whole, and a second one is prewritten, so they must be small. */
  private static final int MIN_SEGMENTS_PER_QUOTA = 32;

  HostQuotas {
    requireInRange("--memory-quota-bytes", memoryQuotaBytes);
    requireInRange("--disk-quota-bytes", diskQuotaBytes);
  }

  /** Returns {@code config} with quotas, and with buffers that fit in them. */
  static NodeConfig configureNode(
      NodeConfig config, @Nullable Long memoryQuotaBytes, @Nullable Long diskQuotaBytes)
      throws IOException {
    StorageConfig storage = config.storage();
    String host = requireNonNull(config.members().get(config.nodeId())).host();
    int sharingNodeCount =
        (int)
            config.members().values().stream().filter(member -> member.host().equals(host)).count();
    HostQuotas source =
        new HostQuotas(storage.dataDirectory(), sharingNodeCount, memoryQuotaBytes, diskQuotaBytes);
    new LocalDisk().createDirectories(storage.dataDirectory());
    long segmentBytes =
        Math.min(
            storage.segmentBytes(), source.measureQuotas(0).diskBytes() / MIN_SEGMENTS_PER_QUOTA);
    return config.withQuotaSource(source).withStorage(storage.withSegmentBytes((int) segmentBytes));
  }

  @Override
  public Quotas measureQuotas(long reservedMemoryBytes) throws IOException {
    FileStore fileSystem = Files.getFileStore(dataDirectory);
    long totalBytes = fileSystem.getTotalSpace() / sharingNodeCount;
    long availableBytes = measureDirectoryBytes() + fileSystem.getUsableSpace() / sharingNodeCount;
    // A file system without a fixed size, such as ramfs, reports 0.
    boolean hasSize = totalBytes > 0;
    return new Quotas(
        memoryQuotaBytes != null
            ? memoryQuotaBytes
            : deriveQuota(
                ProcessMemory.readCurrent()
                    .computeOffHeapCapacity(sharingNodeCount, reservedMemoryBytes)),
        requireNonNullElse(
            diskQuotaBytes, hasSize ? deriveQuota(totalBytes) : Quotas.UNLIMITED_BYTES),
        hasSize ? availableBytes / 5 * 2 : Quotas.UNLIMITED_BYTES);
  }

  private static long deriveQuota(long capacityBytes) {
    return Math.clamp(capacityBytes / 5 * 2, MIN_QUOTA_BYTES, Quotas.UNLIMITED_BYTES);
  }

  private long measureDirectoryBytes() throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      // Unlike Files.size, this gives 0 for a file that was deleted meanwhile.
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static void requireInRange(String option, @Nullable Long value) {
    if (value != null && (value < MIN_QUOTA_BYTES || value > Quotas.UNLIMITED_BYTES)) {
      throw new UsageException(
          "%s is %d, expected %d to %d"
              .formatted(option, value, MIN_QUOTA_BYTES, Quotas.UNLIMITED_BYTES));
    }
  }
}
