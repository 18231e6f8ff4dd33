package io.revmirror.systemtests.simulation.model;

import io.revmirror.systemtests.faults.history.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Everything that the applications of a run sent and got back. */
public final class ClientHistory {
  /** The guarantee under which a call returned its revision. */
  public enum CallKind {
    READ,
    FRESH_READ,
    STALE_READ,
    COMMIT,
    UNCOMMITTED_TRANSACTION,
    RESOLUTION,
    BARRIER
  }

  /**
   * A call that succeeded.
   *
   * @param freshAtNanos the time at which the revision had to be at most 2 s stale
   */
  public record Call(
      CallKind kind,
      String host,
      long startNanos,
      long freshAtNanos,
      long endNanos,
      long revision) {}

  /** A statement to the application that an attempt committed at a revision, or for 0 did not. */
  public record Outcome(String markerKey, long revision, String detail) {}

  /** When the body of an attempt ran, and when its transaction timed out. */
  public record Lifetime(String markerKey, long bodyNanos, long deadlineNanos) {}

  /** One call of a change listener. {@code changes} is null for a reload. */
  public record Notification(long revision, Map<String, Optional<RowImage>> changes) {}

  /**
   * A query of a partial mirror.
   *
   * @param keyPrefix the longest prefix of all rows that its result can depend on
   */
  public record ScopedQuery(List<String> keyspaces, String keyPrefix, boolean wasRefused) {}

  /** The notifications of a partial mirror, with the changes of the items in its keyspaces. */
  public record ScopedListener(List<String> keyspaces, List<Notification> notifications) {}

  public final List<Call> calls = new ArrayList<>();
  public final List<ViewRecord> views = new ArrayList<>();
  public final List<Attempt> attempts = new ArrayList<>();
  public final List<Lifetime> lifetimes = new ArrayList<>();
  public final List<Outcome> acknowledgements = new ArrayList<>();
  public final List<Outcome> refusals = new ArrayList<>();
  public final List<Outcome> resolutions = new ArrayList<>();
  public final List<List<Notification>> notificationsByListener = new ArrayList<>();
  public final List<ScopedQuery> scopedQueries = new ArrayList<>();
  public final List<ScopedListener> scopedListeners = new ArrayList<>();
  public final List<FeedHistory> feeds = new ArrayList<>();
  public final List<LeaseHistory> leases = new ArrayList<>();

  public final List<Event.SchemaObservation> schemaObservations = new ArrayList<>();
  public final List<Event.ExpiryObservation> expiryObservations = new ArrayList<>();

  /** What processes that had seen a lost commit read or wrote after the rollback. */
  public final List<String> forkAccesses = new ArrayList<>();

  /** The revision of each marker row that the store holds at the end. */
  public final Map<String, Long> markerRevisions = new HashMap<>();

  /** Returns the revision of the last call that succeeded, or 0. */
  public long getLastRevision() {
    return calls.isEmpty() ? 0 : calls.getLast().revision();
  }

  /** Returns the revision at which the attempt with {@code markerKey} committed, or 0. */
  public long getCommitRevision(String markerKey) {
    return markerRevisions.getOrDefault(markerKey, 0L);
  }
}
