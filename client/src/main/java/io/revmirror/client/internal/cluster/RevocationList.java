package io.revmirror.client.internal.cluster;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.security.Identity;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The revoked identities as one client knows them. Any node can add a name, but only a list that a
 * majority has confirmed since then removes one, because a lagging node may lack it. One thread
 * updates it, and any thread reads it.
 */
final class RevocationList {
  private volatile Set<String> names = Set.of();

  /** When the last confirming read was sent. It is written after {@link #names}. */
  private volatile OptionalLong confirmedNanos = OptionalLong.empty();

  private OptionalLong addedNanos = OptionalLong.empty();

  /** The list from which {@link #names} was last replaced, unless a name was added since. */
  private @Nullable List<String> confirmedNames;

  boolean isRevoked(Identity identity) {
    return identity.matchesAnyName(names::contains);
  }

  /** Returns why {@code identity} gets no snapshot chunk at {@code nowNanos}, or null. */
  @Nullable Failure findPeerRefusal(Identity identity, long nowNanos) {
    OptionalLong confirmed = confirmedNanos;
    if (isRevoked(identity)) {
      return RevokedIdentities.createRefusal(identity);
    }
    return identity.equals(Identity.LOOPBACK)
            || (confirmed.isPresent()
                && nowNanos - confirmed.getAsLong() < RevokedIdentities.VALIDITY_NANOS)
        ? null
        : new Failure(
            ErrorCode.UNAVAILABLE,
            "no majority has answered this mirror for 2 s, so it may lack a revocation");
  }

  void addNames(List<String> reportedNames, long nowNanos) {
    if (!names.containsAll(reportedNames)) {
      Set<String> union = new HashSet<>(names);
      union.addAll(reportedNames);
      names = union;
      confirmedNames = null;
      addedNanos = OptionalLong.of(nowNanos);
    }
  }

  /**
   * Takes the list of a node that has answered a quorum read which was sent at {@code sentNanos}.
   * Returns whether the names have changed.
   */
  boolean confirmNames(List<String> reportedNames, long sentNanos, long nowNanos) {
    if (!isAfter(sentNanos, confirmedNanos)) {
      return false;
    }
    Set<String> previous = names;
    if (!isAfter(sentNanos, addedNanos)) {
      addNames(reportedNames, nowNanos);
    } else if (!reportedNames.equals(confirmedNames)) {
      names = Set.copyOf(reportedNames);
      confirmedNames = reportedNames;
    }
    confirmedNanos = OptionalLong.of(sentNanos);
    return !names.equals(previous);
  }

  private static boolean isAfter(long nanos, OptionalLong otherNanos) {
    return otherNanos.isEmpty() || nanos - otherNanos.getAsLong() > 0;
  }
}
