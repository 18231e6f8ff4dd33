package io.revmirror.client.internal.history;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.RevokedIdentities;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Stores a {@link Catalog}. Every revision needs it, so there are two copies. */
public final class CatalogFile {
  static final String TEMPORARY_NAME = "catalog.tmp";
  static final String DISPLACED_PREFIX = "displaced-";

  private static final String NAME = "catalog";
  private static final String COPY_NAME = "catalog.copy";
  static final List<String> NAMES = List.of(NAME, COPY_NAME);
  private static final int MAGIC = 0x52564D43; // "RVMC"
  private static final int FORMAT_VERSION = 2;

  /** Runs directly before a copy is replaced, and may throw to prevent that. */
  @FunctionalInterface
  interface ReplacementGuard {
    void prepareReplacement(String name) throws IOException;
  }

  private CatalogFile() {}

  public static boolean exists(Disk disk, Path directory) throws IOException {
    return disk.exists(directory.resolve(NAME)) || disk.exists(directory.resolve(COPY_NAME));
  }

  /**
   * Returns the catalog, without checking the files that it lists. A writer displaces its catalog
   * for one that it cannot read, so a displaced catalog prevails over an earlier one of its backup.
   */
  public static Catalog readCatalog(Disk disk, Path directory) throws IOException {
    Catalog catalog = readFirstIntactCopy(disk, directory);
    for (Catalog displaced : readDisplacedCatalogs(disk, directory)) {
      if (displaced.supersedesCatalog(catalog, disk, directory)) {
        catalog = displaced;
      }
    }
    return catalog;
  }

  /** Returns the readable displaced catalogs whose data files all stayed, oldest first. */
  private static List<Catalog> readDisplacedCatalogs(Disk disk, Path directory) throws IOException {
    List<String> names;
    try {
      names = disk.listNames(directory);
    } catch (AccessDeniedException _) {
      return List.of(); // Reading the listed files needs only the search permission.
    }
    List<Catalog> catalogs = new ArrayList<>();
    for (String name : names) {
      try {
        if (name.startsWith(DISPLACED_PREFIX)
            && NAMES.containsAll(disk.listNames(directory.resolve(name)))) {
          catalogs.add(readFirstIntactCopy(disk, directory.resolve(name)));
        }
      } catch (IOException | RevmirrorException _) {
        // The remains of another backup must not make this one unreadable.
      }
    }
    catalogs.sort(Comparator.comparingLong(Catalog::uptimeMillis));
    return catalogs;
  }

  static Catalog readFirstIntactCopy(Disk disk, Path directory) throws IOException {
    if (!exists(disk, directory)) {
      throw Failures.fromCode(
          ErrorCode.INVALID_REQUEST,
          directory + " is not a continuous backup: it has no file named " + NAME);
    }
    try {
      return readCopy(disk, directory.resolve(NAME));
    } catch (IOException | MalformedDataException e) {
      try {
        return readCopy(disk, directory.resolve(COPY_NAME));
      } catch (IOException | MalformedDataException copyFailure) {
        if (e instanceof NoSuchFileException && copyFailure instanceof AccessDeniedException) {
          throw copyFailure;
        }
        if (e instanceof IOException) {
          throw e;
        }
        throw Catalog.createDamageFailure(directory.resolve(NAME), e.getMessage());
      }
    }
  }

  static void writeCatalog(Disk disk, Path directory, Catalog catalog, ReplacementGuard guard)
      throws IOException {
    byte[] bytes = encodeCatalog(catalog);
    Path temporaryPath = directory.resolve(TEMPORARY_NAME);
    for (String name : NAMES) {
      try (DiskFile file = disk.openForWriting(temporaryPath)) {
        file.write(0, bytes);
        file.truncate(bytes.length);
        file.sync();
      }
      guard.prepareReplacement(name);
      disk.rename(temporaryPath, directory.resolve(name));
      disk.syncDirectory(directory);
    }
  }

  private static byte[] encodeCatalog(Catalog catalog) {
    ByteWriter fields =
        new ByteWriter()
            .writeUuid(catalog.clusterId())
            .writeVarLong(catalog.schedule().snapshotInterval().toMillis())
            .writeVarLong(catalog.schedule().retention().toMillis())
            .writeVarLong(catalog.confirmedTimeMillis())
            .writeList(catalog.snapshots(), SnapshotEntry::writeTo)
            .writeList(catalog.segments(), Segment::writeTo)
            .writeVarLong(catalog.uptimeMillis());
    if (catalog.revocations() != null) {
      catalog.revocations().writeTo(fields);
      fields.writeVarLong(catalog.term());
    }
    byte[] body = fields.toByteArray();
    ByteWriter writer = new ByteWriter().writeInt(MAGIC).writeInt(FORMAT_VERSION);
    return writer.writeBytes(body).writeBytes(Sha256.computeHash(body)).toByteArray();
  }

  static Catalog readCopy(Disk disk, Path path) throws IOException {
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
    return decodeBody(new ByteReader(body), version == 1);
  }

  private static Catalog decodeBody(ByteReader fields, boolean isVersion1) {
    UUID clusterId = fields.readUuid();
    BackupSchedule schedule =
        new BackupSchedule(
            Duration.ofMillis(fields.readVarLong()), Duration.ofMillis(fields.readVarLong()));
    long confirmedTimeMillis = fields.readVarLong();
    List<SnapshotEntry> snapshots =
        fields.readList(input -> SnapshotEntry.readFrom(input, isVersion1));
    List<Segment> segments = fields.readList(input -> Segment.readFrom(input, isVersion1));
    long uptimeMillis;
    if (isVersion1) {
      snapshots = estimateUptimes(snapshots, schedule.snapshotInterval().toMillis());
      uptimeMillis = snapshots.isEmpty() ? 0 : snapshots.getLast().uptimeMillis();
    } else {
      uptimeMillis = fields.readVarLong();
    }
    RevokedIdentities revocations =
        fields.hasRemaining() ? RevokedIdentities.readFrom(fields) : null;
    return new Catalog(
        clusterId,
        schedule,
        confirmedTimeMillis,
        uptimeMillis,
        revocations,
        fields.hasRemaining() ? fields.readVarLong() : 0,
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
              last.uptimeMillis() + ageMillis));
    }
    return entries;
  }
}
