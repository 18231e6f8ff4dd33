package io.revmirror.client.history.model;

import io.revmirror.engine.model.CommitOrigin;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Selects row changes in a backup. Immutable: each {@code with} method returns a copy. */
public final class ChangeSelection {
  /** Every change in the backup. */
  public static final ChangeSelection ALL =
      new ChangeSelection(
          OptionalLong.empty(), OptionalLong.empty(), new byte[0], null, null, null, null);

  private final OptionalLong firstRevision;
  private final OptionalLong lastRevision;
  private final byte[] keyPrefix;
  private final @Nullable String identity;
  private final @Nullable String reason;
  private final @Nullable Instant minTime;
  private final @Nullable Instant maxTime;

  private ChangeSelection(
      OptionalLong firstRevision,
      OptionalLong lastRevision,
      byte[] keyPrefix,
      @Nullable String identity,
      @Nullable String reason,
      @Nullable Instant minTime,
      @Nullable Instant maxTime) {
    long minRevision = firstRevision.orElse(1);
    if (minRevision < 1) {
      throw new IllegalArgumentException("the first revision must be positive: " + minRevision);
    }
    if (lastRevision.isPresent() && lastRevision.getAsLong() < minRevision - 1) {
      throw new IllegalArgumentException(
          "the last revision %d is below the first revision %d"
              .formatted(lastRevision.getAsLong(), minRevision));
    }
    if (minTime != null && maxTime != null && maxTime.isBefore(minTime)) {
      throw new IllegalArgumentException(
          "the time range ends at %s, before its start at %s".formatted(maxTime, minTime));
    }
    this.firstRevision = firstRevision;
    this.lastRevision = lastRevision;
    this.keyPrefix = keyPrefix;
    this.identity = identity;
    this.reason = reason;
    this.minTime = minTime;
    this.maxTime = maxTime;
  }

  /** Selects the commits from {@code revision} on. */
  public ChangeSelection withFirstRevision(long revision) {
    return new ChangeSelection(
        OptionalLong.of(revision), lastRevision, keyPrefix, identity, reason, minTime, maxTime);
  }

  /**
   * Selects the commits up to and including {@code revision}: none if it is the first revision
   * minus 1.
   */
  public ChangeSelection withLastRevision(long revision) {
    return new ChangeSelection(
        firstRevision, OptionalLong.of(revision), keyPrefix, identity, reason, minTime, maxTime);
  }

  /** Selects the raw keys that start with {@code keyPrefix}. */
  public ChangeSelection withKeyPrefix(byte[] keyPrefix) {
    return new ChangeSelection(
        firstRevision, lastRevision, keyPrefix.clone(), identity, reason, minTime, maxTime);
  }

  /** Selects the commits with this {@link CommitOrigin#identity}, or for null with any. */
  public ChangeSelection withIdentity(@Nullable String identity) {
    return new ChangeSelection(
        firstRevision, lastRevision, keyPrefix, identity, reason, minTime, maxTime);
  }

  /** Selects the commits with this {@link CommitOrigin#reason}, or for null with any. */
  public ChangeSelection withReason(@Nullable String reason) {
    return new ChangeSelection(
        firstRevision, lastRevision, keyPrefix, identity, reason, minTime, maxTime);
  }

  /**
   * Selects the commits whose {@link CommitOrigin#time} is in this inclusive range, which need not
   * be consecutive. Null leaves an end open.
   */
  public ChangeSelection withTimeRange(@Nullable Instant minTime, @Nullable Instant maxTime) {
    return new ChangeSelection(
        firstRevision, lastRevision, keyPrefix, identity, reason, minTime, maxTime);
  }

  /** Returns the earliest time, or empty for any. */
  public Optional<Instant> getMinTime() {
    return Optional.ofNullable(minTime);
  }

  /** Returns the latest time, or empty for any. */
  public Optional<Instant> getMaxTime() {
    return Optional.ofNullable(maxTime);
  }

  /** Returns the first revision, or empty for the backup's first commit. */
  public OptionalLong getFirstRevision() {
    return firstRevision;
  }

  /** Returns the last revision, or empty for the backup's last commit. */
  public OptionalLong getLastRevision() {
    return lastRevision;
  }

  /** Returns the key prefix, which is empty by default. */
  public byte[] getKeyPrefix() {
    return keyPrefix.clone();
  }

  /** Returns the identity, or empty for any. */
  public Optional<String> getIdentity() {
    return Optional.ofNullable(identity);
  }

  /** Returns the reason, or empty for any. */
  public Optional<String> getReason() {
    return Optional.ofNullable(reason);
  }
}
