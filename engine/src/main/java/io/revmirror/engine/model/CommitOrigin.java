package io.revmirror.engine.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.HexFormat;

/**
 * When, by whom and why a commit was made.
 *
 * @param time the leader's wall clock when it proposed the commit. It can step backward, so only
 *     revisions order commits.
 * @param identity the common name in the writer's certificate, {@code loopback} without TLS, or
 *     empty for a commit of the store itself
 * @param reason the unverified actor or reason that the writer gave, or empty
 */
public record CommitOrigin(Instant time, String identity, String reason) {
  /** The limit on the UTF-8 length of a reason. */
  public static final int MAX_REASON_BYTES = 256;

  /** The reason of a commit for which {@link #isRenumbering} holds. */
  public static final String RENUMBERING_REASON = "renumber rows after a recovery";

  private static final String RENUMBERING_REASON_OF_0_5_0 = "renumber rows after a vouch";

  private static final String EXPIRY_REASON_PREFIX = "expired by index ";
  private static final String LEASE_EXPIRY_REASON_PREFIX = "expired by lease ";

  /** Returns whether the store put rows with their own values, to replace ambiguous revisions. */
  public boolean isRenumbering() {
    return identity.isEmpty()
        && (reason.equals(RENUMBERING_REASON) || reason.equals(RENUMBERING_REASON_OF_0_5_0));
  }

  /** Returns the reason of the commits that delete the due rows of the index {@code indexName}. */
  public static String describeExpiry(String indexName) {
    return EXPIRY_REASON_PREFIX + indexName;
  }

  /** Returns the reason of the commits that end an etcd lease, with its id as etcdctl prints it. */
  public static String describeLeaseExpiry(long leaseId) {
    return LEASE_EXPIRY_REASON_PREFIX + HexFormat.of().toHexDigits(leaseId);
  }

  /** Returns whether the store deleted rows whose time or lease had passed. */
  public boolean isExpiry() {
    return identity.isEmpty()
        && (reason.startsWith(EXPIRY_REASON_PREFIX)
            || reason.startsWith(LEASE_EXPIRY_REASON_PREFIX));
  }

  /** Returns whether {@code reason} is within {@link #MAX_REASON_BYTES}. */
  public static boolean isValidReason(String reason) {
    return reason.length() <= MAX_REASON_BYTES / 3
        || reason.getBytes(UTF_8).length <= MAX_REASON_BYTES;
  }
}
