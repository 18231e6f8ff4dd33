package io.revmirror.raft.model;

/**
 * A node of the cluster.
 *
 * @param id a positive number
 * @param address opaque to the core
 * @param voter false for a learner, which receives the log but counts toward no majority
 */
public record Member(int id, String address, boolean voter) {
  /** The id that stands for no node. */
  public static final int NONE = 0;

  public Member {
    if (id <= 0) {
      throw new IllegalArgumentException("member id must be positive, but is " + id);
    }
  }
}
