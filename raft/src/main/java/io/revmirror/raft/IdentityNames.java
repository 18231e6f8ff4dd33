package io.revmirror.raft;

import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.HashMap;
import java.util.Map;

/** The identity names of this node and its connected peers, which a leader replicates. */
final class IdentityNames {
  private final Map<Integer, String> namesById = new HashMap<>();

  void setName(int id, String name) {
    namesById.put(id, name);
  }

  void removeName(int id) {
    namesById.remove(id);
  }

  /** Returns whether {@code membership} lacks the known name of a member. */
  boolean hasNewName(Membership membership) {
    if (namesById.isEmpty()) {
      return false;
    }
    for (Member member : membership.members()) {
      String name = namesById.get(member.id());
      if (name != null && !name.equals(membership.identityNamesById().get(member.id()))) {
        return true;
      }
    }
    return false;
  }

  Membership addNamesTo(Membership membership) {
    Map<Integer, String> mergedNames = new HashMap<>(membership.identityNamesById());
    mergedNames.putAll(namesById);
    mergedNames.keySet().removeIf(id -> membership.findMember(id) == null);
    return membership.withIdentityNames(mergedNames);
  }
}
