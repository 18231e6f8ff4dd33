package io.revmirror.raft;

import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The identity names and addresses of this node and its peers, which a leader replicates. */
final class PeerAnnouncements {
  private final Map<Integer, String> namesById = new HashMap<>();
  private final Map<Integer, String> addressesById = new HashMap<>();

  void setName(int id, String name) {
    namesById.put(id, name);
  }

  void setAddress(int id, String address) {
    addressesById.put(id, address);
  }

  void removePeer(int id) {
    namesById.remove(id);
    addressesById.remove(id);
  }

  /** Returns whether {@code membership} lacks the known name or address of a member. */
  boolean isMissingFrom(Membership membership) {
    for (Member member : membership.members()) {
      String name = namesById.get(member.id());
      if ((name != null
              && !membership
                  .selectStoredNames(name)
                  .equals(membership.identityNamesById().get(member.id())))
          || findNewAddress(member) != null) {
        return true;
      }
    }
    return false;
  }

  Membership addTo(Membership membership) {
    Map<Integer, String> mergedNames = new HashMap<>(membership.identityNamesById());
    namesById.forEach((id, name) -> mergedNames.put(id, membership.selectStoredNames(name)));
    mergedNames.keySet().removeIf(id -> membership.findMember(id) == null);
    Membership updated = membership.withIdentityNames(mergedNames);
    for (Member member : membership.members()) {
      String address = findNewAddress(member);
      if (address != null) {
        updated = updated.withMember(member.withAnnouncedAddress(address));
      }
    }
    return updated;
  }

  private @Nullable String findNewAddress(Member member) {
    String address = addressesById.get(member.id());
    return address == null || member.announcedAddresses().contains(address) ? null : address;
  }
}
