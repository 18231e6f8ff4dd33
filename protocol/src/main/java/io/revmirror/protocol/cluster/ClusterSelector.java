package io.revmirror.protocol.cluster;

import io.revmirror.protocol.Endpoint;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which cluster a client's endpoints denote. The first rule that applies selects it:
 *
 * <ol>
 *   <li>{@code expectedClusterId} is set.
 *   <li>More than half of the endpoints report one id.
 *   <li>All endpoints have been tried, and more than half belong to one cluster. An unreachable
 *       endpoint belongs to a cluster if a majority of that cluster's voters list it as a member.
 *       One node's list is not enough, because it may come from another cluster's configuration.
 * </ol>
 *
 * <p>So a cluster that has half of the endpoints or fewer is never selected, whatever is down.
 */
public record ClusterSelector(List<Endpoint> endpoints, @Nullable UUID expectedClusterId) {
  /** The default of the command line. A local cluster of n nodes uses only the first n. */
  public static final String LOCAL_ENDPOINTS =
      "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404";

  public ClusterSelector {
    endpoints = endpoints.stream().distinct().toList();
  }

  /** Applies the first two rules, whose result no further answer can change. */
  public Optional<UUID> selectByMajority(Map<Endpoint, Welcome> answers) {
    return Optional.ofNullable(expectedClusterId)
        .or(
            () ->
                listClusterIds(answers).stream()
                    .filter(id -> 2 * streamAnswers(answers, id).count() > endpoints.size())
                    .findFirst());
  }

  /** Applies all rules. An endpoint that is absent from {@code answers} counts as unreachable. */
  public Optional<UUID> selectCluster(Map<Endpoint, Welcome> answers) {
    List<UUID> candidateIds =
        listClusterIds(answers).stream().filter(id -> ownsEndpoints(answers, id)).toList();
    return selectByMajority(answers)
        .or(
            () ->
                candidateIds.size() == 1 ? Optional.of(candidateIds.getFirst()) : Optional.empty());
  }

  /** Returns the distinct ids that the endpoints report. */
  public List<UUID> listClusterIds(Map<Endpoint, Welcome> answers) {
    return streamAnswers(answers).map(Welcome::clusterId).distinct().toList();
  }

  /** Returns the members beyond the endpoints, whose answers {@link #selectCluster} may need. */
  public List<Endpoint> listOtherMembers(Map<Endpoint, Welcome> answers) {
    return streamAnswers(answers)
        .flatMap(answer -> answer.topology().members().stream())
        .map(Member::endpoint)
        .filter(endpoint -> !endpoints.contains(endpoint))
        .distinct()
        .toList();
  }

  /** Returns whether a majority of the voters of {@code clusterId} is among {@code answers}. */
  public static boolean hasQuorum(Collection<Welcome> answers, UUID clusterId) {
    List<Welcome> nodes =
        answers.stream().filter(answer -> answer.clusterId().equals(clusterId)).toList();
    List<Integer> nodeIds = nodes.stream().map(Welcome::nodeId).toList();
    return nodes.stream()
        .map(
            node ->
                node.topology().members().stream().filter(Member::voter).map(Member::id).toList())
        .anyMatch(
            voterIds -> 2 * voterIds.stream().filter(nodeIds::contains).count() > voterIds.size());
  }

  /**
   * Queries the endpoints and then the other members, until a majority agrees or all have ended. A
   * failed query is no answer.
   */
  public CompletableFuture<Map<Endpoint, Welcome>> collectAnswers(
      Function<Endpoint, CompletableFuture<Welcome>> query) {
    Map<Endpoint, Welcome> answers = new ConcurrentHashMap<>();
    CompletableFuture<UUID> majority = new CompletableFuture<>();
    Function<Endpoint, CompletableFuture<?>> recordAnswer =
        endpoint ->
            query
                .apply(endpoint)
                .thenAccept(
                    answer -> {
                      answers.put(endpoint, answer);
                      selectByMajority(answers).ifPresent(majority::complete);
                    })
                .exceptionally(_ -> null);
    CompletableFuture<?> allQueries =
        queryAll(endpoints, recordAnswer)
            .thenCompose(
                _ ->
                    queryAll(
                        majority.isDone() ? List.of() : listOtherMembers(answers), recordAnswer));
    return CompletableFuture.anyOf(majority, allQueries).thenApply(_ -> Map.copyOf(answers));
  }

  /** Returns the error message for {@code answers} that select no cluster. */
  public String describeAmbiguity(Map<Endpoint, Welcome> answers) {
    return endpoints.stream()
        .map(
            endpoint ->
                Optional.ofNullable(answers.get(endpoint))
                    .map(answer -> endpoint + " is in cluster " + answer.clusterId())
                    .orElse(endpoint + " does not answer"))
        .collect(
            Collectors.joining(
                ", ",
                "no cluster has a majority of the endpoints (",
                "); correct the endpoints or set the expected cluster id"));
  }

  private boolean ownsEndpoints(Map<Endpoint, Welcome> answers, UUID clusterId) {
    long ownedCount =
        streamAnswers(answers, clusterId).count()
            + endpoints.stream()
                .filter(endpoint -> !answers.containsKey(endpoint))
                .filter(endpoint -> hasQuorum(filterByMember(answers, endpoint), clusterId))
                .count();
    boolean hasMajority = 2 * ownedCount > endpoints.size();
    if (hasMajority || listClusterIds(answers).size() > 1) {
      return hasMajority;
    }
    return endpoints.equals(Endpoint.parseList(LOCAL_ENDPOINTS))
        && hasQuorum(streamAnswers(answers).toList(), clusterId);
  }

  private static List<Welcome> filterByMember(Map<Endpoint, Welcome> answers, Endpoint endpoint) {
    return answers.values().stream()
        .filter(
            answer ->
                answer.topology().members().stream()
                    .map(Member::endpoint)
                    .anyMatch(endpoint::equals))
        .toList();
  }

  private static CompletableFuture<Void> queryAll(
      List<Endpoint> targets, Function<Endpoint, CompletableFuture<?>> query) {
    return CompletableFuture.allOf(
        targets.stream().map(query).toArray(CompletableFuture<?>[]::new));
  }

  private Stream<Welcome> streamAnswers(Map<Endpoint, Welcome> answers, UUID clusterId) {
    return streamAnswers(answers).filter(answer -> answer.clusterId().equals(clusterId));
  }

  private Stream<Welcome> streamAnswers(Map<Endpoint, Welcome> answers) {
    return endpoints.stream().flatMap(endpoint -> Stream.ofNullable(answers.get(endpoint)));
  }
}
