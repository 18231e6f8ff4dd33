package io.revmirror.bench.reload;

import io.revmirror.client.Mirror;
import java.nio.file.Path;

/**
 * Times one start and {@code close()} of a mirror in a new JVM. The arguments are the endpoints,
 * the cache directory, and {@code close} or {@code crash}. See journal/mirror-cache.md.
 */
final class RestartTimer {
  private RestartTimer() {}

  static void main(String[] arguments) {
    long startNanos = System.nanoTime();
    Mirror mirror =
        Mirror.builder().endpoints(arguments[0]).cacheDirectory(Path.of(arguments[1])).connect();
    long servingNanos = System.nanoTime();
    System.out.printf(
        "serving revision %d after %.2f s, with %d snapshot bytes%n",
        mirror.getStatistics().revision(),
        (servingNanos - startNanos) / 1e9,
        mirror.getStatistics().snapshotBytes());
    if (arguments[2].equals("crash")) {
      Runtime.getRuntime().halt(0);
    }
    mirror.close();
    System.out.printf("closed in %.2f s%n", (System.nanoTime() - servingNanos) / 1e9);
  }
}
