package io.revmirror.client.history.model;

import java.time.Duration;

/**
 * How a {@code ContinuousBackup} renews its directory. Only the time during which it runs counts.
 *
 * @param snapshotInterval the time between snapshots. Loading a state replays at most this much.
 * @param retention how far back every state stays available
 */
public record BackupSchedule(Duration snapshotInterval, Duration retention) {
  /** A snapshot every hour, kept for seven days. */
  public static final BackupSchedule DEFAULT =
      new BackupSchedule(Duration.ofHours(1), Duration.ofDays(7));

  /** Requires both durations to be from a second to 100 years. */
  public BackupSchedule {
    requireInRange("the snapshot interval", snapshotInterval);
    requireInRange("the retention", retention);
  }

  private static void requireInRange(String name, Duration duration) {
    if (duration.toSeconds() < 1 || duration.toDays() > 36_500) {
      throw new IllegalArgumentException(
          name + " must be from 1 second to 36500 days: " + duration);
    }
  }
}
