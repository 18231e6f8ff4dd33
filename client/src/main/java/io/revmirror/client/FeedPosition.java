package io.revmirror.client;

import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a {@link ChangeFeed} resumes. Unlike a bare revision it names one commit of one history, so
 * a restored cluster, or one that has lost that commit, refuses it. Store {@link #toString}, which
 * has at most 73 ASCII characters.
 *
 * @param revision the feed has delivered every commit up to it
 * @param epochId identifies the leadership in which {@code revision} was committed, or is 0
 */
public record FeedPosition(long revision, long epochId, UUID clusterId) {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "([1-9][0-9]{0,17}):([0-9a-f]{16}):([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})");

  /** Requires a positive revision. */
  public FeedPosition {
    if (revision < 1) {
      throw new IllegalArgumentException("revision must be positive: " + revision);
    }
  }

  /**
   * Parses a result of {@link #toString}, ignoring the white space around it.
   *
   * @throws IllegalArgumentException if {@code text} is not one
   */
  public static FeedPosition parse(String text) {
    Matcher parts = SYNTAX.matcher(text.strip());
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a feed position of the form REVISION:EPOCH:CLUSTER_ID");
    }
    return new FeedPosition(
        Long.parseLong(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        UUID.fromString(parts.group(3)));
  }

  @Override
  public String toString() {
    return revision + ":" + HexFormat.of().toHexDigits(epochId) + ":" + clusterId;
  }
}
