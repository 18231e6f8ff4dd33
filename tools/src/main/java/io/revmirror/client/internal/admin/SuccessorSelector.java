package io.revmirror.client.internal.admin;

import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.protocol.admin.NodeStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the target of each attempt of a leadership transfer that names none. A status does not
 * show which followers reach a majority, so each attempt offers the leader another one.
 */
final class SuccessorSelector {
  private final Set<Integer> attemptedIds = new HashSet<>();
  private int selectedId;

  /** Returns the leader once it differs from that of {@code target}, which ends the transfer. */
  int selectNextId(ClusterStatus status, NodeStatus target) {
    int leaderId = StatusChecks.requireLeader(status).id();
    selectedId =
        leaderId == target.topology().leaderId()
            ? selectUnattemptedId(StatusChecks.requireSuccessorIds(status, target))
            : leaderId;
    return selectedId;
  }

  int getSelectedId() {
    return selectedId;
  }

  private int selectUnattemptedId(List<Integer> successorIds) {
    if (attemptedIds.containsAll(successorIds)) {
      attemptedIds.clear();
    }
    int id =
        successorIds.stream()
            .filter(other -> !attemptedIds.contains(other))
            .findFirst()
            .orElseThrow();
    attemptedIds.add(id);
    return id;
  }
}
