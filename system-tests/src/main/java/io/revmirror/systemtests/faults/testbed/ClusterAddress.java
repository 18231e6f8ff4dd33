package io.revmirror.systemtests.faults.testbed;

import io.revmirror.protocol.Endpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How workers reach a cluster.
 *
 * @param proxyPorts gives for a client's name, the proxy port to use for each port of a node
 */
public record ClusterAddress(
    List<Endpoint> endpoints,
    List<Endpoint> etcdEndpoints,
    @Nullable Path tlsDirectory,
    Function<String, Map<Integer, Integer>> proxyPorts) {}
