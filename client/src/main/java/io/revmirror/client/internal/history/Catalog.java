package io.revmirror.client.internal.history;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.history.model.HistoryGap;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The list of a backup's files. It is replaced atomically after the files that it names are synced,
 * so it tells a missing or truncated file from an interrupted write.
 *
 * @param schedule that of the last run
 * @param confirmedTimeMillis a local time before which the store had no later commit
 * @param snapshots in revision order. The first segment, and each one after a gap, has one.
 * @param segments in revision order. Two that are not contiguous enclose a gap.
 */
public record Catalog(
    UUID clusterId,
    BackupSchedule schedule,
    long confirmedTimeMillis,
    List<SnapshotEntry> snapshots,
    List<Segment> segments) {
  public static final String FILE_NAME = "catalog";

  private static final int MAGIC = 0x52564D43; // "RVMC"
  private static final int FORMAT_VERSION = 1;

  public Catalog {
    snapshots = List.copyOf(snapshots);
    segments = List.copyOf(segments);
  }

  /** Reads the catalog, and checks that each file has its length. */
  public static Catalog readFile(Disk disk, Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!disk.exists(path)) {
      throw Failures.fromCode(
          ErrorCode.INVALID_REQUEST,
          directory + " is not a continuous backup: it has no file named " + FILE_NAME);
    }
    Catalog catalog;
    try (DiskFile file = disk.openForReading(path)) {
      catalog = decode(file.read(0, Math.toIntExact(file.getSize())));
    } catch (MalformedDataException e) {
      throw createDamageFailure(path, e.getMessage());
    }
    for (Map.Entry<String, Long> entry : catalog.getFileBytesByName().entrySet()) {
      requireLength(disk, directory.resolve(entry.getKey()), entry.getValue());
    }
    return catalog;
  }

  static RevmirrorException createDamageFailure(Path file, @Nullable String cause) {
    return Failures.fromCode(
        ErrorCode.CORRUPT_DATA, "the backup file " + file + " is damaged: " + cause);
  }

  public long getFirstRevision() {
    return snapshots.getFirst().revision();
  }

  public long getLastRevision() {
    return segments.getLast().lastRevision();
  }

  public List<HistoryGap> listGaps() {
    List<HistoryGap> gaps = new ArrayList<>();
    for (int index = 1; index < segments.size(); index++) {
      long previousRevision = segments.get(index - 1).lastRevision();
      if (segments.get(index).baseRevision() != previousRevision) {
        gaps.add(new HistoryGap(previousRevision + 1, segments.get(index).baseRevision()));
      }
    }
    return gaps;
  }

  /** Throws unless the backup has the state at {@code baseRevision} and the commits after it. */
  public void requireRevisions(long baseRevision, long lastRevision) {
    String coverage =
        "the backup holds the state at revision %d and the commits after it up to revision %d"
            .formatted(getFirstRevision(), getLastRevision());
    if (Math.max(baseRevision, lastRevision) > getLastRevision()) {
      throw Failures.fromCode(
          ErrorCode.FUTURE_REVISION,
          "the request needs revision "
              + Math.max(baseRevision, lastRevision)
              + ", but "
              + coverage);
    }
    if (Math.min(baseRevision, lastRevision) < getFirstRevision()) {
      throw Failures.fromCode(
          ErrorCode.COMPACTED,
          "the request needs the state at revision "
              + Math.min(baseRevision, lastRevision)
              + ", but "
              + coverage);
    }
    for (HistoryGap gap : listGaps()) {
      if (gap.firstRevision() <= lastRevision && gap.lastRevision() > baseRevision) {
        throw Failures.fromCode(
            ErrorCode.COMPACTED,
            "the backup has a gap: it lacks revisions %d to %d; select revisions before or after it"
                .formatted(gap.firstRevision(), gap.lastRevision()));
      }
    }
  }

  /** An empty segment has no file. */
  Map<String, Long> getFileBytesByName() {
    Map<String, Long> bytesByName = new TreeMap<>();
    snapshots.forEach(snapshot -> bytesByName.put(snapshot.getFileName(), snapshot.fileBytes()));
    segments.forEach(segment -> bytesByName.put(segment.getFileName(), segment.fileBytes()));
    bytesByName.values().removeIf(fileBytes -> fileBytes == 0);
    return bytesByName;
  }

  void writeFile(Disk disk, Path directory) throws IOException {
    byte[] body =
        new ByteWriter()
            .writeUuid(clusterId)
            .writeVarLong(schedule.snapshotInterval().toMillis())
            .writeVarLong(schedule.retention().toMillis())
            .writeVarLong(confirmedTimeMillis)
            .writeList(snapshots, SnapshotEntry::writeTo)
            .writeList(segments, Segment::writeTo)
            .toByteArray();
    ByteWriter writer = new ByteWriter().writeInt(MAGIC).writeInt(FORMAT_VERSION);
    writer.writeBytes(body).writeBytes(Sha256.computeHash(body));
    Path temporaryPath = directory.resolve(FILE_NAME + ".tmp");
    try (DiskFile file = disk.openForWriting(temporaryPath)) {
      file.write(0, writer.toByteArray());
      file.truncate(writer.getSize());
      file.sync();
    }
    disk.rename(temporaryPath, directory.resolve(FILE_NAME));
    disk.syncDirectory(directory);
  }

  private static Catalog decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    if (reader.readInt() != MAGIC || reader.readInt() != FORMAT_VERSION) {
      throw new MalformedDataException("it is not a catalog of format version " + FORMAT_VERSION);
    }
    byte[] body = reader.readBytes();
    if (!Arrays.equals(reader.readBytes(), Sha256.computeHash(body))) {
      throw new MalformedDataException("it does not match its checksum");
    }
    ByteReader fields = new ByteReader(body);
    return new Catalog(
        fields.readUuid(),
        new BackupSchedule(
            Duration.ofMillis(fields.readVarLong()), Duration.ofMillis(fields.readVarLong())),
        fields.readVarLong(),
        fields.readList(SnapshotEntry::readFrom),
        fields.readList(Segment::readFrom));
  }

  private static void requireLength(Disk disk, Path path, long expectedBytes) throws IOException {
    if (!disk.exists(path)) {
      throw createDamageFailure(path, "it is missing");
    }
    try (DiskFile file = disk.openForReading(path)) {
      if (file.getSize() < expectedBytes) {
        throw createDamageFailure(
            path, "it is truncated to %d of %d bytes".formatted(file.getSize(), expectedBytes));
      }
    }
  }
}
