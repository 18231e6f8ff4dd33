package io.revmirror.server.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.Endpoint;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The mirrors that others have recently failed to get chunks from, so that not every mirror has to
 * find that out by its own timeout. It takes two reporters, because with one the reporter may be at
 * fault. Confined to the storage loop.
 */
final class PeerFailures {
  private static final long REPORT_LIFETIME_NANOS = SECONDS.toNanos(30);
  private static final int MAX_PEER_COUNT = 4096;
  private static final int MAX_HOST_LENGTH = 255;

  private record Report(Endpoint reporter, long timeNanos, boolean isConfirmed) {}

  private final LongSupplier clockNanos;
  private final SequencedMap<Endpoint, Report> lastReportsByPeer = new LinkedHashMap<>();

  PeerFailures(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  void addReport(Endpoint peer, Endpoint reporter) {
    if (peer.host().length() > MAX_HOST_LENGTH) {
      return;
    }
    Report last = findReport(peer);
    boolean isConfirmed = last != null && (last.isConfirmed() || !last.reporter().equals(reporter));
    lastReportsByPeer.putLast(peer, new Report(reporter, clockNanos.getAsLong(), isConfirmed));
    if (lastReportsByPeer.size() > MAX_PEER_COUNT) {
      lastReportsByPeer.pollFirstEntry();
    }
  }

  boolean isFailing(Endpoint peer) {
    Report report = findReport(peer);
    return report != null && report.isConfirmed();
  }

  private @Nullable Report findReport(Endpoint peer) {
    Report report = lastReportsByPeer.get(peer);
    return report != null && clockNanos.getAsLong() - report.timeNanos() < REPORT_LIFETIME_NANOS
        ? report
        : null;
  }
}
