package io.revmirror.raft.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * A node of the cluster.
 *
 * @param id a positive number
 * @param address opaque to the core
 * @param voter false for a learner, which receives the log but counts toward no majority
 * @param announcedAddresses the last addresses that the node has announced to a leader as its own
 */
public record Member(int id, String address, boolean voter, List<String> announcedAddresses) {
  /** The id that stands for no node. */
  public static final int NONE = 0;

  private static final int MAX_ANNOUNCED_ADDRESS_COUNT = 8;

  public Member {
    if (id <= 0) {
      throw new IllegalArgumentException("member id must be positive, but is " + id);
    }
    announcedAddresses = List.copyOf(announcedAddresses);
  }

  public Member(int id, String address, boolean voter) {
    this(id, address, voter, List.of());
  }

  public Member asVoter() {
    return new Member(id, address, true, announcedAddresses);
  }

  public Member withAnnouncedAddress(String announcedAddress) {
    int droppedCount = announcedAddresses.size() < MAX_ANNOUNCED_ADDRESS_COUNT ? 0 : 1;
    return new Member(
        id,
        address,
        voter,
        Stream.concat(announcedAddresses.stream().skip(droppedCount), Stream.of(announcedAddress))
            .toList());
  }
}
