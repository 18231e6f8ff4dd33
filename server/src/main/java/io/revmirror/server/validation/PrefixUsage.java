package io.revmirror.server.validation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.Map;

/** Counts the use of a shared limit by key prefix, up to the first slash. */
final class PrefixUsage {
  /** Further prefixes count only toward the total, which bounds the map. */
  private static final int MAX_PREFIX_COUNT = 1024;

  private final Map<String, Long> bytesByPrefix = new HashMap<>();
  private long totalBytes;

  long getBytes(byte[] key) {
    return bytesByPrefix.getOrDefault(extractPrefix(key), 0L);
  }

  void addBytes(byte[] key, long byteCount) {
    if (byteCount == 0) {
      return;
    }
    String prefix = extractPrefix(key);
    if (bytesByPrefix.size() < MAX_PREFIX_COUNT || bytesByPrefix.containsKey(prefix)) {
      bytesByPrefix.merge(prefix, byteCount, Long::sum);
    }
    totalBytes += byteCount;
  }

  /**
   * Adds {@code byteCount} and returns true, unless the prefix of {@code key} would then have more
   * than remains of {@code limitBytes}.
   */
  boolean tryAddBytes(byte[] key, long byteCount, long limitBytes) {
    if (getBytes(key) + byteCount > limitBytes - totalBytes - byteCount) {
      return false;
    }
    addBytes(key, byteCount);
    return true;
  }

  void clear() {
    bytesByPrefix.clear();
    totalBytes = 0;
  }

  private static String extractPrefix(byte[] key) {
    String text = new String(key, ISO_8859_1);
    return text.substring(0, text.indexOf('/') + 1);
  }
}
