package io.revmirror.raft.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * A node of the cluster.
 *
 * @param id a positive number
 * @param address opaque to the core
 * @param announcedAddresses the last addresses that the node has announced to a leader as its own
 */
public record Member(int id, String address, Kind kind, List<String> announcedAddresses) {
  /** What a member may do. The ordinals are stored, so constants may only be appended. */
  public enum Kind {
    /** Receives the log but counts toward no majority. It may be promoted. */
    LEARNER,
    VOTER,
    /**
     * A replica whose addition may never commit, so that another leader could still make its id a
     * voter. Elections treat it as an unknown node, and it receives no entries.
     */
    PENDING_REPLICA,
    /** Receives the log, and was never and will never be a voter. Elections disregard it. */
    REPLICA
  }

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
    this(id, address, voter ? Kind.VOTER : Kind.LEARNER);
  }

  public Member(int id, String address, Kind kind) {
    this(id, address, kind, List.of());
  }

  public boolean voter() {
    return kind == Kind.VOTER;
  }

  public boolean isLearner() {
    return kind == Kind.LEARNER;
  }

  /** Includes a {@link Kind#PENDING_REPLICA}. */
  public boolean isReplica() {
    return kind == Kind.PENDING_REPLICA || kind == Kind.REPLICA;
  }

  public Member withKind(Kind newKind) {
    return new Member(id, address, newKind, announcedAddresses);
  }

  public Member withAnnouncedAddress(String announcedAddress) {
    int droppedCount = announcedAddresses.size() < MAX_ANNOUNCED_ADDRESS_COUNT ? 0 : 1;
    return new Member(
        id,
        address,
        kind,
        Stream.concat(announcedAddresses.stream().skip(droppedCount), Stream.of(announcedAddress))
            .toList());
  }
}
