package io.revmirror.cli.admin;

import static java.util.Objects.requireNonNull;

import io.revmirror.cli.command.TerminalText;
import io.revmirror.protocol.admin.IndexStatus;
import io.revmirror.protocol.admin.LogStatus;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.admin.ReplicaStatus;
import io.revmirror.protocol.cluster.QuotaStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats the status of a cluster as tables for a terminal. */
final class StatusText {
  private static final int MAX_LISTED_MIRROR_COUNT = 100;
  private static final int WORST_MIRROR_COUNT = 20;

  private StatusText() {}

  static String formatStatus(StatusDocument status) {
    String summary =
        status.leaderId() == null
            ? "no leader: the cluster accepts no commits"
            : "cluster %s, leader %d, revision %d"
                .formatted(status.clusterId(), status.leaderId(), status.revision());
    return Stream.of(
            summary + formatUpgrade(status) + formatCertificates(status),
            formatTable(
                List.of(
                    "NODE",
                    "ENDPOINT",
                    "ROLE",
                    "READY",
                    "REVISION",
                    "ROWS",
                    "MEMORY",
                    "DISK",
                    "QUOTAS"),
                status.nodes(),
                StatusText::getNodeCells),
            status.nodes().stream()
                .filter(node -> !node.detail().isEmpty())
                .map(StatusText::formatDetail)
                .collect(Collectors.joining("\n")),
            status.nodes().stream()
                .filter(node -> !node.activity().isEmpty())
                .map(node -> "node " + node.id() + ": " + node.activity())
                .map(TerminalText::escapeControlCharacters)
                .collect(Collectors.joining("\n")),
            formatMirrors(status.mirrors()),
            formatTable(
                List.of("BACKUP", "NODE", "SAVED REVISION", "LAG"),
                status.backups(),
                backup ->
                    List.of(
                        backup.mirror().address(),
                        backup.nodeId(),
                        backup.mirror().revision(),
                        backup.mirror().lagRevisions())),
            formatTable(
                List.of("INDEX", "STATE", "ROWS", "ENTRIES"),
                status.indexes(),
                index ->
                    List.of(
                        index.name(),
                        index.state(),
                        index.indexedRowCount() + "/" + index.coveredRowCount(),
                        index.entryCount())),
            status.indexes().stream()
                .flatMap(StatusText::formatProblems)
                .collect(Collectors.joining("\n")),
            formatTable(
                List.of("HOT ENTRY", "INDEX", "CONFLICTS"),
                status.hotEntries(),
                entry -> List.of(entry.key(), entry.indexName(), entry.conflictCount())))
        .filter(section -> !section.isEmpty())
        .collect(Collectors.joining("\n\n"));
  }

  /** A large fleet is counted by node and state, and only its worst mirrors are listed. */
  static String formatMirrors(List<StatusDocument.AttachedMirror> mirrors) {
    List<String> header = List.of("MIRROR", "ADDRESS", "NODE", "STATE", "REVISION", "LAG");
    if (mirrors.size() <= MAX_LISTED_MIRROR_COUNT) {
      return formatTable(header, mirrors, StatusText::getMirrorCells);
    }
    record Group(int nodeId, String state) {}
    Map<Group, Integer> countsByGroup =
        new TreeMap<>(Comparator.comparingInt(Group::nodeId).thenComparing(Group::state));
    mirrors.forEach(
        attached ->
            countsByGroup.merge(
                new Group(attached.nodeId(), attached.mirror().state()), 1, Integer::sum));
    List<StatusDocument.AttachedMirror> worstMirrors =
        mirrors.stream()
            .sorted(
                Comparator.comparing(
                    StatusDocument.AttachedMirror::mirror,
                    Comparator.comparing(
                            (MirrorStatus mirror) -> mirror.servesReads() || !mirror.holdsCopy())
                        .thenComparingLong(mirror -> -mirror.lagRevisions())))
            .limit(WORST_MIRROR_COUNT)
            .toList();
    return formatTable(
            List.of("NODE", "STATE", "MIRRORS"),
            List.copyOf(countsByGroup.entrySet()),
            count -> List.of(count.getKey().nodeId(), count.getKey().state(), count.getValue()))
        + "\n\nthe worst %d of %d mirrors; --json lists all\n"
            .formatted(WORST_MIRROR_COUNT, mirrors.size())
        + formatTable(header, worstMirrors, StatusText::getMirrorCells);
  }

  private static String formatUpgrade(StatusDocument status) {
    if (status.clusterUpgraded() == null) {
      return "";
    }
    if (status.clusterUpgraded()) {
      return "\ncluster version 0.7.0: every member is upgraded";
    }
    List<Integer> outdatedIds =
        status.nodes().stream()
            .filter(StatusDocument.Node::outdated)
            .map(StatusDocument.Node::id)
            .toList();
    return "\ncluster version below 0.7.0: the rolling upgrade has not completed"
        + (outdatedIds.isEmpty() ? "" : "; nodes " + outdatedIds + " run an earlier version");
  }

  private static String formatCertificates(StatusDocument status) {
    String expiry =
        status.nodes().stream()
            .flatMap(node -> Stream.ofNullable(node.certificateExpiry()))
            .min(Comparator.naturalOrder())
            .map(first -> "\nthe first node certificate expires at " + first)
            .orElse("");
    return status.revokedIdentities().isEmpty()
        ? expiry
        : expiry
            + "\nrevoked identities: "
            + TerminalText.escapeControlCharacters(String.join(", ", status.revokedIdentities()));
  }

  private static Stream<String> formatProblems(IndexStatus index) {
    return index
        .failure()
        .lines()
        .map(line -> index.name() + ": " + TerminalText.escapeControlCharacters(line));
  }

  private static String formatDetail(StatusDocument.Node node) {
    String label = node.id() == 0 ? node.endpoint() : "node " + node.id();
    String detail = TerminalText.escapeControlCharacters(label + ": " + node.detail());
    LogStatus log = node.log();
    return log == null || node.ready()
        ? detail
        : detail
            + "\n  its log ends at term %d, index %d, revision %d; it has applied revision %d"
                .formatted(log.term(), log.index(), log.revision(), node.appliedRevision());
  }

  private static List<?> getNodeCells(StatusDocument.Node node) {
    List<Object> cells =
        new ArrayList<>(
            List.of(
                node.id() == 0 ? "?" : node.id(),
                node.endpoint(),
                node.role(),
                node.ready() ? "yes" : "no"));
    ReplicaStatus replica = node.replica();
    if (replica != null) {
      Collections.addAll(
          cells,
          requireNonNull(node.revision()),
          replica.rowCount(),
          formatBytes(replica.memoryBytes()),
          formatBytes(replica.diskBytes()));
    }
    QuotaStatus quota = node.quota();
    if (quota != null) {
      cells.add(
          "memory "
              + formatUse(quota.memoryUsedBytes(), quota.memoryQuotaBytes())
              + ", disk "
              + formatUse(quota.diskUsedBytes(), quota.diskQuotaBytes()));
    }
    return cells;
  }

  private static List<?> getMirrorCells(StatusDocument.AttachedMirror attached) {
    MirrorStatus mirror = attached.mirror();
    String progress = "";
    if (mirror.hasExpired()) {
      progress = " (no probe for " + mirror.probeAgeMillis() / 1000 + " s)";
    } else if (mirror.totalBytes() != 0) {
      progress = " " + 100 * mirror.loadedBytes() / mirror.totalBytes() + "%";
    }
    return List.of(
        mirror.name(),
        mirror.address(),
        attached.nodeId(),
        mirror.state() + progress,
        mirror.revision(),
        mirror.lagRevisions());
  }

  private static String formatUse(long usedBytes, long quotaBytes) {
    return 100 * usedBytes / Math.max(1, quotaBytes) + "% of " + formatBytes(quotaBytes);
  }

  private static String formatBytes(long byteCount) {
    return Math.ceilDiv(byteCount, 1 << 20) + " MiB";
  }

  /** Returns left-aligned columns, or an empty string without {@code items}. */
  private static <T> String formatTable(
      List<String> headings, List<T> items, Function<T, List<?>> cellGetter) {
    if (items.isEmpty()) {
      return "";
    }
    List<List<String>> rows = new ArrayList<>(List.of(headings));
    for (T item : items) {
      rows.add(
          cellGetter.apply(item).stream()
              .map(cell -> TerminalText.escapeControlCharacters(cell.toString()))
              .toList());
    }
    int[] widths = new int[headings.size()];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    return rows.stream().map(row -> formatRow(row, widths)).collect(Collectors.joining("\n"));
  }

  private static String formatRow(List<String> cells, int[] widths) {
    return IntStream.range(0, cells.size())
        .mapToObj(
            column -> cells.get(column) + " ".repeat(widths[column] - cells.get(column).length()))
        .collect(Collectors.joining("  "))
        .stripTrailing();
  }
}
