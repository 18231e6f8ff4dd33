package io.revmirror.client.internal.history;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.disk.Disk;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One listing of a backup's directory. Each run has its own catalog, and the current one is the one
 * that covers all others. Without such a catalog the directory holds two backups, and is refused.
 */
public final class BackupDirectory {
  /** Matches a snapshot or segment. Group 1 is its revision, and group 2 its extension. */
  public static final Pattern DATA_FILE_NAME =
      Pattern.compile("([0-9]{19})(?:[.][0-9a-f]+-[0-9]+-[0-9a-f]+)?[.](segment|snapshot)");

  static final String LOCK_NAME = "lock";
  static final String DOWNLOAD_PREFIX = "download";

  private static final Logger LOGGER = LoggerFactory.getLogger(BackupDirectory.class);
  private static final Pattern INCOMPLETE_FILE_NAME =
      Pattern.compile("download([.][-0-9a-f]+)*([.]tmp)?|catalog([.][-0-9a-f]+)?[.]tmp");
  private static final Comparator<Catalog> CATALOG_ORDER =
      Comparator.comparingLong(Catalog::getLastRevision)
          .thenComparingLong(catalog -> catalog.runId().number())
          .thenComparingLong(Catalog::uptimeMillis);

  private final Disk disk;
  private final Path path;
  private final List<String> names;

  private BackupDirectory(Disk disk, Path path, List<String> names) {
    this.disk = disk;
    this.path = path;
    this.names = names;
  }

  /** Lists {@code path}, which may be absent. */
  public static BackupDirectory list(Disk disk, Path path) throws IOException {
    try {
      return new BackupDirectory(disk, path, disk.listNames(path));
    } catch (NoSuchFileException | NotDirectoryException _) {
      return new BackupDirectory(disk, path, List.of());
    }
  }

  /** Returns the current catalog, without checking the files that it lists. */
  public Catalog readCatalog() throws IOException {
    return findCatalog()
        .orElseThrow(
            () ->
                Failures.fromCode(
                    ErrorCode.INVALID_REQUEST,
                    path + " is not a continuous backup: it has no catalog"));
  }

  /** Like {@link #readCatalog}, but empty if there is no catalog. */
  public Optional<Catalog> findCatalog() throws IOException {
    List<Catalog> catalogs = new ArrayList<>();
    Map<RunId, Exception> failures = readCatalogs(listRuns(), catalogs);
    Optional<Catalog> current = catalogs.stream().max(CATALOG_ORDER);
    for (Map.Entry<RunId, Exception> failure : failures.entrySet()) {
      if (current.isEmpty() || !current.get().runId().mayFollow(failure.getKey())) {
        if (failure.getValue() instanceof IOException readFailure) {
          throw readFailure;
        }
        throw (RuntimeException) failure.getValue();
      }
    }
    if (current.isPresent()) {
      requireCovered(current.get(), catalogs);
      requireNoLaterRun(current.get().runId());
    }
    return current;
  }

  /** Throws if the running backup with {@code catalog} has to leave the directory to another. */
  void requireSameBackup(Catalog catalog) {
    List<Catalog> catalogs = new ArrayList<>();
    List<RunId> otherRuns =
        listRuns().stream().filter(run -> !run.equals(catalog.runId())).toList();
    if (!readCatalogs(otherRuns, catalogs).keySet().stream().allMatch(catalog.runId()::mayFollow)
        || !catalogs.stream().allMatch(catalog::coversCatalog)) {
      throw Failures.fromCode(
          ErrorCode.PRECONDITION_FAILED,
          path + " now holds another backup, as after a late mount; run the backup again");
    }
  }

  boolean hasCatalogOf(RunId runId) {
    return listRuns().contains(runId);
  }

  /** Returns whether a new backup may start here. */
  boolean isEmpty() {
    return names.stream()
        .allMatch(
            name ->
                name.equals(LOCK_NAME)
                    || name.equals("lost+found")
                    || (name.startsWith(CatalogFile.NAME_PREFIX)
                        && INCOMPLETE_FILE_NAME.matcher(name).matches()));
  }

  /** Deletes incomplete files, and reports the data files that will never expire. */
  void checkUnlistedFiles(Catalog catalog) throws IOException {
    Map<String, Long> listedFiles = catalog.getFileBytesByName();
    for (String name : names) {
      if (INCOMPLETE_FILE_NAME.matcher(name).matches()) {
        disk.delete(path.resolve(name));
      } else if (DATA_FILE_NAME.matcher(name).matches()
          && !listedFiles.containsKey(name)
          && !isOfBackup(name, catalog)) {
        LOGGER.warn(
            "The file {} is not part of this backup, and never expires", path.resolve(name));
      }
    }
  }

  /** Deletes the catalogs of this backup, except those of {@code runId} and of the previous run. */
  void deleteOldCatalogs(RunId runId) throws IOException {
    for (RunId other : listRuns()) {
      if (other.backupId() == runId.backupId() && other.number() < runId.number() - 1) {
        for (String name : CatalogFile.listNames(other)) {
          disk.delete(path.resolve(name));
        }
      }
    }
  }

  /** Deletes this backup's unlisted files, as of a killed run, that precede its first revision. */
  void deleteExpiredFiles(Catalog catalog) throws IOException {
    Map<String, Long> listedFiles = catalog.getFileBytesByName();
    for (String name : names) {
      Matcher matcher = DATA_FILE_NAME.matcher(name);
      if (matcher.matches()
          && !listedFiles.containsKey(name)
          && isOfBackup(name, catalog)
          && Long.parseUnsignedLong(matcher.group(1)) < catalog.getFirstRevision()) {
        disk.delete(path.resolve(name));
      }
    }
  }

  private static boolean isOfBackup(String name, Catalog catalog) {
    return RunId.findInName(name)
        .filter(run -> run.backupId() == catalog.runId().backupId())
        .isPresent();
  }

  private List<RunId> listRuns() {
    return names.stream()
        .filter(name -> name.startsWith(CatalogFile.NAME_PREFIX))
        .<RunId>mapMulti(
            (name, runs) -> {
              RunId run = RunId.findInName(name).orElse(RunId.LEGACY);
              if (CatalogFile.listNames(run).contains(name)) {
                runs.accept(run);
              }
            })
        .distinct()
        .toList();
  }

  /** Adds the readable catalogs of {@code runs} to {@code catalogs}, and returns the failures. */
  private Map<RunId, Exception> readCatalogs(List<RunId> runs, List<Catalog> catalogs) {
    Map<RunId, Exception> failures = new LinkedHashMap<>();
    for (RunId run : runs) {
      try {
        catalogs.add(
            run.isLegacy()
                ? LegacyCatalog.readCatalog(disk, path, names)
                : CatalogFile.readCatalog(disk, path, run));
      } catch (IOException | RevmirrorException e) {
        failures.put(run, e);
      }
    }
    return failures;
  }

  private void requireCovered(Catalog current, List<Catalog> catalogs) {
    for (Catalog other : catalogs) {
      if (!other.runId().equals(current.runId()) && !current.coversCatalog(other)) {
        throw Failures.fromCode(
            ErrorCode.PRECONDITION_FAILED,
            "%s holds two backups, %s and %s; move the files of one of them to another directory"
                .formatted(path, describeCatalog(current), describeCatalog(other)));
      }
    }
  }

  private static String describeCatalog(Catalog catalog) {
    return "%s with revisions %d to %d of cluster %s"
        .formatted(
            CatalogFile.listNames(catalog.runId()).getFirst(),
            catalog.getFirstRevision(),
            catalog.getLastRevision(),
            catalog.clusterId());
  }

  /** A run writes its catalog before its data, so an earlier catalog must not substitute for it. */
  private void requireNoLaterRun(RunId currentRun) {
    for (String name : names) {
      RunId run = RunId.findInName(name).orElse(RunId.LEGACY);
      if (run.mayFollow(currentRun)
          && DATA_FILE_NAME.matcher(name).matches()
          && !hasCatalogOf(run)) {
        throw Catalog.createDamageFailure(
            path.resolve(CatalogFile.listNames(run).getFirst()),
            "it is missing; put it back, or move the files with its id away to use an earlier state");
      }
    }
  }
}
