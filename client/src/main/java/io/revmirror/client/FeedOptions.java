package io.revmirror.client;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link ChangeFeed}. Immutable: each {@code with} method returns a copy. */
public final class FeedOptions {
  /** All keys that the client mirrors or may read, from now on, with their previous rows. */
  public static final FeedOptions DEFAULT = new FeedOptions(null, 0, "", List.of(), true, null);

  private final @Nullable FeedPosition position;
  private final long afterRevision;
  private final String keyPrefix;
  private final List<String> keyspaces;
  private final boolean includesPreviousRows;
  private final @Nullable Path backupDirectory;

  private FeedOptions(
      @Nullable FeedPosition position,
      long afterRevision,
      String keyPrefix,
      List<String> keyspaces,
      boolean includesPreviousRows,
      @Nullable Path backupDirectory) {
    this.position = position;
    this.afterRevision = afterRevision;
    this.keyPrefix = keyPrefix;
    this.keyspaces = keyspaces;
    this.includesPreviousRows = includesPreviousRows;
    this.backupDirectory = backupDirectory;
  }

  /** Resumes after a stored {@code position}. */
  public FeedOptions withStartAfter(FeedPosition position) {
    return new FeedOptions(
        position, position.revision(), keyPrefix, keyspaces, includesPreviousRows, backupDirectory);
  }

  /**
   * Starts after {@code revision}, such as that of a snapshot that the consumer has copied. To
   * resume, store a {@link FeedPosition} instead: a revision does not name its cluster.
   */
  public FeedOptions withStartAfter(long revision) {
    if (revision < 1) {
      throw new IllegalArgumentException("revision must be positive: " + revision);
    }
    return new FeedOptions(
        null, revision, keyPrefix, keyspaces, includesPreviousRows, backupDirectory);
  }

  /** Delivers only the changes of raw keys that start with {@code keyPrefix}. */
  public FeedOptions withKeyPrefix(String keyPrefix) {
    return new FeedOptions(
        position,
        afterRevision,
        requireNonNull(keyPrefix, "keyPrefix"),
        keyspaces,
        includesPreviousRows,
        backupDirectory);
  }

  /**
   * Makes the nodes send only these keyspaces, as a certificate with key prefixes must. The default
   * is those of a partial mirror, and otherwise the whole store.
   */
  public FeedOptions withKeyspaces(String... keyspaces) {
    return new FeedOptions(
        position,
        afterRevision,
        keyPrefix,
        List.of(keyspaces),
        includesPreviousRows,
        backupDirectory);
  }

  /**
   * Sets whether changes have a {@link FeedChange#getPreviousRow}. Without, the feed reaches as far
   * back as the nodes' logs, and makes them keep no replaced rows in memory.
   */
  public FeedOptions withPreviousRows(boolean includesPreviousRows) {
    return new FeedOptions(
        position, afterRevision, keyPrefix, keyspaces, includesPreviousRows, backupDirectory);
  }

  /**
   * Reads the commits that the nodes no longer retain from the directory of a continuous backup. It
   * needs {@code revmirror-tools}.
   */
  public FeedOptions withBackupDirectory(@Nullable Path backupDirectory) {
    return new FeedOptions(
        position, afterRevision, keyPrefix, keyspaces, includesPreviousRows, backupDirectory);
  }

  /** Returns the stored position to resume after, if there is one. */
  public Optional<FeedPosition> getStartPosition() {
    return Optional.ofNullable(position);
  }

  /** Returns the revision to start after, or empty for the current one. */
  public OptionalLong getStartRevision() {
    return afterRevision == 0 ? OptionalLong.empty() : OptionalLong.of(afterRevision);
  }

  /** Returns the prefix of the delivered keys, which is empty by default. */
  public String getKeyPrefix() {
    return keyPrefix;
  }

  /** Returns the keyspaces, or an empty list for the default. */
  public List<String> getKeyspaces() {
    return keyspaces;
  }

  /** Returns whether changes have their previous rows. */
  public boolean includesPreviousRows() {
    return includesPreviousRows;
  }

  /** Returns the directory of the continuous backup, if there is one. */
  public Optional<Path> getBackupDirectory() {
    return Optional.ofNullable(backupDirectory);
  }
}
