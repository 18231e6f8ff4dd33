package io.revmirror.cli.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.revmirror.cli.admin.StatusDocument;
import io.revmirror.cli.command.Json;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.StoreNode;
import io.revmirror.server.service.StoreService;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Maps each path of the monitoring port to its reply. */
final class MonitoringRoutes {
  private static final long LIVENESS_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final StoreNode node;
  private final NodeMetrics metrics;
  private final DefaultAdminClient admin;
  private final CompletableFuture<StoreService> service;
  private final Map<String, HttpReply> staticFiles =
      Map.of(
          "/",
          loadResource("status.html", "text/html"),
          "/status.js",
          loadResource("status.js", "text/javascript"),
          "/status.css",
          loadResource("status.css", "text/css"));

  private CompletableFuture<?> livenessCheck = completedFuture(true);
  private long livenessCheckNanos = System.nanoTime() - LIVENESS_INTERVAL_NANOS;

  MonitoringRoutes(StoreNode node, NodeMetrics metrics, DefaultAdminClient admin) {
    this.node = node;
    this.metrics = metrics;
    this.admin = admin;
    service = node.getService();
  }

  /**
   * Anyone may ask for health and readiness, and any identity for the cause. The rest names keys,
   * indexes and clients.
   *
   * @param identity null for a client without a certificate
   */
  CompletableFuture<HttpReply> handleRequest(String path, @Nullable Identity identity) {
    Failure revocation =
        identity != null && service.state() == Future.State.SUCCESS
            ? service.resultNow().checkRevocation(identity)
            : null;
    if (revocation != null) {
      return completedFuture(HttpReply.ofText(HttpResponseStatus.FORBIDDEN, revocation.message()));
    }
    return switch (path) {
      case "/healthz" ->
          checkLiveness().thenApply(_ -> HttpReply.ofText(HttpResponseStatus.OK, "ok"));
      case "/readyz" ->
          identity == null
              ? completedFuture(createReadinessReply(node.isReady(), "not ready"))
              : findLocalStatus()
                  .thenApply(
                      status ->
                          createReadinessReply(
                              status.filter(NodeStatus::ready).isPresent(),
                              status.map(NodeStatus::detail).orElse("starting")));
      default ->
          identity != null && identity.canReadAll()
              ? handleRestrictedRequest(path, identity)
              : completedFuture(
                  HttpReply.ofText(
                      HttpResponseStatus.FORBIDDEN,
                      "this path needs a certificate without key prefixes"));
    };
  }

  private CompletableFuture<HttpReply> handleRestrictedRequest(String path, Identity identity) {
    return switch (path) {
      case "/metrics" ->
          findLocalStatus()
              .thenApplyAsync(
                  status -> {
                    status.ifPresent(metrics::updateStatus);
                    return HttpReply.ofContent(
                        "text/plain; version=0.0.4", metrics.formatMetrics());
                  },
                  Thread::startVirtualThread); // The status completes on the core loop, which must
      // not format it.
      case "/status.json" ->
          queryCluster()
              .thenApply(status -> createStatusReply(StatusDocument.fromCluster(status), identity));
      default ->
          completedFuture(
              staticFiles.getOrDefault(
                  path, HttpReply.ofText(HttpResponseStatus.NOT_FOUND, "not found")));
    };
  }

  /** Most nodes of the configuration may have left the cluster, as they do in a recovery. */
  private CompletableFuture<ClusterStatus> queryCluster() {
    if (service.state() == Future.State.SUCCESS) {
      Topology topology = service.resultNow().getTopology();
      if (!topology.members().isEmpty()) {
        admin.setEndpoints(topology.members().stream().map(Member::endpoint).toList());
      }
    }
    return admin.getStatus();
  }

  /** The document comes from all nodes, which may know of a revocation that this one lacks. */
  private static HttpReply createStatusReply(StatusDocument status, Identity identity) {
    return identity.matchesAnyName(status.revokedIdentities()::contains)
        ? HttpReply.ofText(
            HttpResponseStatus.FORBIDDEN, RevokedIdentities.createRefusal(identity).message())
        : HttpReply.ofContent("application/json", Json.toLine(status));
  }

  /** Requests share a check, so that anonymous clients cannot load the core loop. */
  private synchronized CompletableFuture<?> checkLiveness() {
    if (livenessCheck.isDone()
        && System.nanoTime() - livenessCheckNanos >= LIVENESS_INTERVAL_NANOS) {
      livenessCheckNanos = System.nanoTime();
      livenessCheck = findLocalStatus();
    }
    return livenessCheck;
  }

  /** Yields empty while the node starts, and otherwise waits for the core loop. */
  private CompletableFuture<Optional<NodeStatus>> findLocalStatus() {
    return service.isDone()
        ? node.getStatus().thenApply(Optional::of)
        : completedFuture(Optional.empty());
  }

  private HttpReply createReadinessReply(boolean isReady, String cause) {
    if (isReady && !node.isVoterOrReplica()) {
      return HttpReply.ofText(HttpResponseStatus.SERVICE_UNAVAILABLE, "not a voter");
    }
    return isReady
        ? HttpReply.ofText(HttpResponseStatus.OK, "ready")
        : HttpReply.ofText(HttpResponseStatus.SERVICE_UNAVAILABLE, cause);
  }

  private static HttpReply loadResource(String name, String contentType) {
    try (InputStream input =
        requireNonNull(MonitoringRoutes.class.getResourceAsStream(name), name)) {
      return HttpReply.ofContent(contentType, new String(input.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
