package io.revmirror.systemtests.faults.worker;

import io.revmirror.systemtests.faults.history.KeySpace;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a worker process, passed as one JSON argument.
 *
 * @param proxyPorts for each port at which a node can be reached, the proxy to use instead
 * @param directory the directory of the run
 * @param keyspaces those of a partial mirror, without the namespace; empty for any other client
 */
public record WorkerConfig(
    String name,
    Role role,
    String endpoints,
    Map<Integer, Integer> proxyPorts,
    @Nullable Path tlsDirectory,
    Path directory,
    String namespace,
    KeySpace keySpace,
    List<String> keyspaces,
    double transactionsPerSecond,
    long seed) {
  /** The interface through which a worker uses the store. */
  public enum Role {
    MIRROR,
    /** A mirror with a cache directory and a peer listen address. */
    CACHING_MIRROR,
    DIRECT_WRITER,
    ETCD_WRITER
  }

  public static Path getHistoryDirectory(Path runDirectory) {
    return runDirectory.resolve("history");
  }
}
