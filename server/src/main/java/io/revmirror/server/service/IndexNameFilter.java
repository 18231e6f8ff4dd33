package io.revmirror.server.service;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Removes the name of an index from the refusal of a write. It edits the text, because the leader
 * does not know the key prefixes behind a forwarded etcd call.
 */
public final class IndexNameFilter {
  /** Matches the messages of {@code IndexKeyExtractor} and {@code IndexCounts}. */
  private static final Pattern INDEX_NAME =
      Pattern.compile("(?<=index )[A-Za-z0-9_.-]+(?= cannot interpret key | with another row)");

  private IndexNameFilter() {}

  public static String filterNames(String message, Predicate<String> isVisible) {
    return INDEX_NAME
        .matcher(message)
        .replaceAll(name -> isVisible.test(name.group()) ? name.group() : "(name withheld)");
  }
}
