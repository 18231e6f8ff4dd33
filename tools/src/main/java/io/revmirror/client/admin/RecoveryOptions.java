package io.revmirror.client.admin;

import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The arguments of {@link AdminClient#recover}.
 *
 * @param absentIds the nodes that are lost for good, and that the caller keeps stopped
 * @param aboveRevision a revision that the new cluster exceeds, whatever the nodes' clocks show
 * @param progressListener receives a line of text for each step, on the client's event loop
 */
public record RecoveryOptions(
    List<Integer> absentIds,
    long aboveRevision,
    Duration timeout,
    Consumer<String> progressListener) {
  /** Higher revisions are not exact as doubles, in metrics and JSON. */
  private static final long MAX_REVISION = 1L << 53;

  public RecoveryOptions {
    absentIds = List.copyOf(new TreeSet<>(absentIds));
    if (aboveRevision < 0 || aboveRevision >= MAX_REVISION) {
      throw new IllegalArgumentException(
          "aboveRevision must be from 0 to 2^53 - 1, but is " + aboveRevision);
    }
  }

  /** Returns options with a timeout of 5 minutes, which covers the loading of a large store. */
  public static RecoveryOptions ofAbsentIds(List<Integer> absentIds) {
    return new RecoveryOptions(absentIds, 0, Duration.ofMinutes(5), _ -> {});
  }

  public RecoveryOptions withTimeout(Duration newTimeout) {
    return new RecoveryOptions(absentIds, aboveRevision, newTimeout, progressListener);
  }
}
