package io.revmirror.client.internal.feed;

import io.revmirror.client.FeedOptions;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Selects the keys of a feed: those in {@code scope} that start with {@code keyPrefix}. */
public record FeedFilter(Scope scope, byte[] keyPrefix) {
  /** {@code defaultScope} applies unless {@code options} names keyspaces. */
  public static FeedFilter fromOptions(FeedOptions options, Scope defaultScope) {
    List<String> keyspaces = options.getKeyspaces();
    Scope scope = keyspaces.isEmpty() ? defaultScope : Scope.of(keyspaces.toArray(String[]::new));
    byte[] keyPrefix = Keys.fromString(options.getKeyPrefix());
    if (keyPrefix.length > 0 && !scope.containsKey(keyPrefix)) {
      throw Failures.fromCode(
          ErrorCode.OUT_OF_SCOPE,
          "prefix '%s' is not inside one of the keyspaces %s"
              .formatted(options.getKeyPrefix(), scope));
    }
    return new FeedFilter(scope, keyPrefix);
  }

  /** Returns whether every key that starts with {@code prefix} is selected. */
  public boolean containsPrefix(byte[] prefix) {
    return Keys.hasPrefix(prefix, keyPrefix) && scope.containsKey(prefix);
  }

  /** Returns whether the current change of {@code cursor} is that of a selected row. */
  public boolean matchesChange(ChangeCursor cursor) {
    return cursor.isRowChange()
        && cursor.hasKeyPrefix(keyPrefix)
        && scope.findPrefixOf(cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength())
            != Scope.NOT_FOUND;
  }

  /**
   * Returns the current commit of {@code cursor}, or null if it changes no selected row.
   *
   * @param history covers that commit
   */
  public @Nullable RawCommit readCommit(
      ChangeCursor cursor, UUID clusterId, ClusterHistory history) {
    List<RawChange> changes = new ArrayList<>();
    while (cursor.nextChange()) {
      if (matchesChange(cursor)) {
        changes.add(new RawChange(cursor));
      }
    }
    return changes.isEmpty()
        ? null
        : new RawCommit(
            FeedPositions.createPosition(clusterId, history, cursor.getRevision()),
            cursor.getTransactionId(),
            cursor.getOrigin(),
            changes);
  }

  @Override
  public String toString() {
    return keyPrefix.length > 0
        ? "prefix '" + Keys.toDisplayString(keyPrefix) + "'"
        : "keyspaces " + scope;
  }
}
