package io.revmirror.client.internal.history;

import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.RevokedIdentities;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Stores the {@link Catalog} of one run. Every revision needs it, so there are two copies. */
final class CatalogFile {
  static final String NAME_PREFIX = "catalog";

  private static final String COPY_SUFFIX = ".copy";
  private static final int MAGIC = 0x52564D43; // "RVMC"
  private static final int FORMAT_VERSION = 3;

  private CatalogFile() {}

  static List<String> listNames(RunId runId) {
    String name = runId.formatName(NAME_PREFIX);
    return List.of(name, name + COPY_SUFFIX);
  }

  /** Returns the first intact copy. */
  static Catalog readCatalog(Disk disk, Path directory, RunId runId) throws IOException {
    List<Path> paths = listNames(runId).stream().map(directory::resolve).toList();
    try {
      return readCopy(disk, paths.getFirst());
    } catch (IOException | MalformedDataException e) {
      try {
        return readCopy(disk, paths.getLast());
      } catch (IOException | MalformedDataException copyFailure) {
        boolean isAbsent = e instanceof NoSuchFileException;
        Exception failure = isAbsent ? copyFailure : e;
        if (failure instanceof IOException readFailure) {
          throw readFailure;
        }
        throw Catalog.createDamageFailure(paths.get(isAbsent ? 1 : 0), failure.getMessage());
      }
    }
  }

  static void writeCatalog(Disk disk, Path directory, Catalog catalog) throws IOException {
    byte[] bytes = encodeCatalog(catalog);
    Path temporaryPath = directory.resolve(catalog.runId().formatName(NAME_PREFIX) + ".tmp");
    for (String name : listNames(catalog.runId())) {
      try (DiskFile file = disk.openForWriting(temporaryPath)) {
        file.write(0, bytes);
        file.truncate(bytes.length);
        file.sync();
      }
      disk.rename(temporaryPath, directory.resolve(name));
      disk.syncDirectory(directory);
    }
  }

  private static byte[] encodeCatalog(Catalog catalog) {
    ByteWriter fields = new ByteWriter();
    catalog.runId().writeTo(fields);
    fields
        .writeVarLong(catalog.legacyRevision())
        .writeUuid(catalog.clusterId())
        .writeVarLong(catalog.schedule().snapshotInterval().toMillis())
        .writeVarLong(catalog.schedule().retention().toMillis())
        .writeVarLong(catalog.confirmedTimeMillis())
        .writeList(catalog.snapshots(), SnapshotEntry::writeTo)
        .writeList(catalog.segments(), Segment::writeTo)
        .writeVarLong(catalog.uptimeMillis());
    fields.writeBoolean(catalog.revocations() != null);
    if (catalog.revocations() != null) {
      catalog.revocations().writeTo(fields);
    }
    fields.writeBoolean(catalog.history() != null);
    if (catalog.history() != null) {
      catalog.history().writeTo(fields);
    }
    byte[] body = fields.toByteArray();
    ByteWriter writer = new ByteWriter().writeInt(MAGIC).writeInt(FORMAT_VERSION);
    return writer.writeBytes(body).writeBytes(Sha256.computeHash(body)).toByteArray();
  }

  private static Catalog readCopy(Disk disk, Path path) throws IOException {
    ByteReader reader;
    try (DiskFile file = disk.openForReading(path)) {
      reader = new ByteReader(file.read(0, Math.toIntExact(file.getSize())));
    }
    int version = reader.readInt() == MAGIC ? reader.readInt() : 0;
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "it is not a catalog of format version 1 to " + FORMAT_VERSION);
    }
    byte[] body = reader.readBytes();
    if (!Arrays.equals(reader.readBytes(), Sha256.computeHash(body))) {
      throw new MalformedDataException("it does not match its checksum");
    }
    return decodeBody(new ByteReader(body), version);
  }

  private static Catalog decodeBody(ByteReader fields, int version) {
    RunId runId = version < 3 ? RunId.LEGACY : RunId.readFrom(fields);
    long legacyRevision = version < 3 ? 0 : fields.readVarLong();
    UUID clusterId = fields.readUuid();
    BackupSchedule schedule =
        new BackupSchedule(
            Duration.ofMillis(fields.readVarLong()), Duration.ofMillis(fields.readVarLong()));
    long confirmedTimeMillis = fields.readVarLong();
    List<SnapshotEntry> snapshots =
        fields.readList(input -> SnapshotEntry.readFrom(input, version));
    List<Segment> segments = fields.readList(input -> Segment.readFrom(input, version));
    long uptimeMillis;
    if (version == 1) {
      snapshots = estimateUptimes(snapshots, schedule.snapshotInterval().toMillis());
      uptimeMillis = snapshots.isEmpty() ? 0 : snapshots.getLast().uptimeMillis();
    } else {
      uptimeMillis = fields.readVarLong();
    }
    RevokedIdentities revocations =
        (version < 3 ? fields.hasRemaining() : fields.readBoolean())
            ? RevokedIdentities.readFrom(fields)
            : null;
    return new Catalog(
        runId,
        legacyRevision,
        clusterId,
        schedule,
        confirmedTimeMillis,
        uptimeMillis,
        revocations,
        version >= 3 && fields.readBoolean() ? ClusterHistory.readFrom(fields) : null,
        snapshots,
        segments,
        Set.of());
  }

  /** Counts at most {@code intervalMillis} between snapshots, so a clock step expires nothing. */
  private static List<SnapshotEntry> estimateUptimes(
      List<SnapshotEntry> snapshots, long intervalMillis) {
    List<SnapshotEntry> entries = new ArrayList<>();
    for (SnapshotEntry next : snapshots) {
      SnapshotEntry last = entries.isEmpty() ? next : entries.getLast();
      long ageMillis = Math.clamp(next.timeMillis() - last.timeMillis(), 0, intervalMillis);
      entries.add(
          new SnapshotEntry(
              next.revision(),
              next.timeMillis(),
              next.fileBytes(),
              last.uptimeMillis() + ageMillis,
              next.runId()));
    }
    return entries;
  }
}
