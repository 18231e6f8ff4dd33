package io.revmirror.client.internal.history;

import io.revmirror.client.RevmirrorException;
import io.revmirror.engine.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Reads the catalog of format 1 or 2. Its writer moved it into a subdirectory {@code displaced-*}
 * when an unreadable one appeared, so a displaced catalog prevails over an earlier one of its
 * backup.
 */
final class LegacyCatalog {
  private LegacyCatalog() {}

  /** {@code names} are those in {@code directory}. */
  static Catalog readCatalog(Disk disk, Path directory, List<String> names) throws IOException {
    Catalog catalog = CatalogFile.readCatalog(disk, directory, RunId.LEGACY);
    for (Catalog displaced : readDisplacedCatalogs(disk, directory, names)) {
      if (isLaterVersion(displaced, catalog, names)) {
        catalog = displaced;
      }
    }
    return catalog;
  }

  /** Returns the readable displaced catalogs whose data files all stayed, oldest first. */
  private static List<Catalog> readDisplacedCatalogs(
      Disk disk, Path directory, List<String> names) {
    List<Catalog> catalogs = new ArrayList<>();
    for (String name : names) {
      try {
        if (name.startsWith("displaced-")
            && CatalogFile.listNames(RunId.LEGACY)
                .containsAll(disk.listNames(directory.resolve(name)))) {
          catalogs.add(CatalogFile.readCatalog(disk, directory.resolve(name), RunId.LEGACY));
        }
      } catch (IOException | RevmirrorException _) {
        // The remains of another backup must not make this one unreadable.
      }
    }
    catalogs.sort(Comparator.comparingLong(Catalog::uptimeMillis));
    return catalogs;
  }

  /** Two versions of one catalog share a snapshot, unless all those of the earlier have expired. */
  private static boolean isLaterVersion(Catalog later, Catalog earlier, List<String> names) {
    return !later.snapshots().isEmpty()
        && later.clusterId().equals(earlier.clusterId())
        && earlier.segments().stream()
            .allMatch(segment -> isExpiredOrContained(segment, later.segments()))
        && (!Collections.disjoint(later.snapshots(), earlier.snapshots())
            || earlier.snapshots().stream()
                .map(SnapshotEntry::getFileName)
                .noneMatch(names::contains))
        && (later.uptimeMillis() > earlier.uptimeMillis()
            || later.getLastRevision() > earlier.getLastRevision());
  }

  private static boolean isExpiredOrContained(Segment segment, List<Segment> laterSegments) {
    int index =
        Collections.binarySearch(
            laterSegments, segment, Comparator.comparingLong(Segment::baseRevision));
    return index == -1
        || (index >= 0
            && laterSegments.get(index).lastRevision() >= segment.lastRevision()
            && laterSegments.get(index).fileBytes() >= segment.fileBytes());
  }
}
