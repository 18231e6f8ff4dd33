package io.revmirror.cli.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps each path of the monitoring port to its reply. */
final class MonitoringRoutes {
  private static final long LIVENESS_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final Pattern MIN_READY_PARAMETER =
      Pattern.compile("(?:^|&)min-ready-seconds=([^&]*)");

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

  /** When a readiness check first found that the node had caught up. */
  private @Nullable Long firstReadyNanos;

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
  CompletableFuture<HttpReply> handleRequest(String uri, @Nullable Identity identity) {
    Failure revocation =
        identity != null && service.state() == Future.State.SUCCESS
            ? service.resultNow().checkRevocation(identity)
            : null;
    if (revocation != null) {
      return completedFuture(HttpReply.ofText(HttpResponseStatus.FORBIDDEN, revocation.message()));
    }
    QueryStringDecoder target = new QueryStringDecoder(uri);
    String path = target.rawPath();
    return switch (path) {
      case "/healthz" ->
          checkLiveness().thenApply(_ -> HttpReply.ofText(HttpResponseStatus.OK, "ok"));
      case "/readyz" -> checkReadiness(target.rawQuery(), identity != null);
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

  private CompletableFuture<HttpReply> checkReadiness(String query, boolean showsCause) {
    Matcher parameter = MIN_READY_PARAMETER.matcher(query);
    boolean hasParameter = parameter.find();
    if (hasParameter && !parameter.group(1).matches("\\d{1,9}")) {
      return completedFuture(
          HttpReply.ofText(
              HttpResponseStatus.BAD_REQUEST,
              "min-ready-seconds must be an integer from 0 to 999999999"));
    }
    int minReadySeconds = hasParameter ? Integer.parseInt(parameter.group(1)) : 0;
    if (!showsCause) {
      boolean isReady = node.isReady() && findReadinessProblem(minReadySeconds).isEmpty();
      return completedFuture(createReadinessReply(isReady, "not ready"));
    }
    return findLocalStatus()
        .thenApply(
            status -> {
              if (status.filter(NodeStatus::ready).isEmpty()) {
                return createReadinessReply(
                    false, status.map(NodeStatus::detail).orElse("starting"));
              }
              String problem = findReadinessProblem(minReadySeconds);
              return createReadinessReply(problem.isEmpty(), problem);
            });
  }

  /** Returns why a node that has caught up cannot replace another one, or an empty string. */
  private synchronized String findReadinessProblem(int minReadySeconds) {
    if (service.state() != Future.State.SUCCESS) {
      return "starting";
    }
    if (!node.isVoterOrReplica()) {
      return "not a voter";
    }
    // It is never reset, because an election would then make all nodes unready for the whole delay.
    if (firstReadyNanos == null) {
      firstReadyNanos = System.nanoTime();
    }
    String diskProblem = service.resultNow().pollDisk();
    return diskProblem.isEmpty()
            && System.nanoTime() - firstReadyNanos < SECONDS.toNanos(minReadySeconds)
        ? "first caught up less than " + minReadySeconds + " s ago"
        : diskProblem;
  }

  private static HttpReply createReadinessReply(boolean isReady, String cause) {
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
