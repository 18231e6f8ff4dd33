package io.revmirror.server.service;

import java.util.HashSet;
import java.util.Set;

/** The streams for which a replica has room. Mirrors without a slot look elsewhere. Thread-safe. */
final class StreamSlots {
  static final int SLOTS_PER_CLIENT_LOOP = 128;

  private final int slotCount;
  private final Set<Long> holderIds = new HashSet<>();

  StreamSlots(int clientLoopCount) {
    slotCount = SLOTS_PER_CLIENT_LOOP * clientLoopCount;
  }

  /** Returns whether {@code clientId} holds a slot or could claim one. */
  synchronized boolean hasRoom(long clientId) {
    return holderIds.size() < slotCount || holderIds.contains(clientId);
  }

  synchronized void claimSlotIfFree(long clientId) {
    if (hasRoom(clientId)) {
      holderIds.add(clientId);
    }
  }

  synchronized void releaseSlot(long clientId) {
    holderIds.remove(clientId);
  }
}
