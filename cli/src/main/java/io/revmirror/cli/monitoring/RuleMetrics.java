package io.revmirror.cli.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.extract.ExpiryRule;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The metrics of the rules that the store enforces by itself. */
final class RuleMetrics {
  private static final Map<String, PrefixEntry.Status> STATUSES_BY_TAG =
      Map.of(
          "in_force", PrefixEntry.Status.READY,
          "checking", PrefixEntry.Status.BUILDING,
          "failed", PrefixEntry.Status.FAILED);

  private RuleMetrics() {}

  static void registerMeters(MeterRegistry registry, StoreService service) {
    STATUSES_BY_TAG.forEach(
        (tag, status) ->
            Gauge.builder(
                    "revmirror.schemas",
                    () -> readView(service, view -> countSchemas(view, status)))
                .description("Prefixes by the state of the last schema that was set for them")
                .tag("state", tag)
                .register(registry));
    Gauge.builder(
            "revmirror.schemas.violated",
            () -> readView(service, RuleMetrics::countViolatedSchemas))
        .description("Schemas in force that rows of an earlier release violate")
        .register(registry);
    Gauge.builder("revmirror.expiry.due.rows", () -> readView(service, RuleMetrics::countDueRows))
        .description("Rows that are due by this node's clock, and not yet deleted")
        .register(registry);
    Gauge.builder(
            "revmirror.expiry.lag.seconds", () -> readView(service, RuleMetrics::measureLagSeconds))
        .description("Time for which the oldest of those rows has been due")
        .register(registry);
    Gauge.builder("revmirror.leases", () -> service.getLeases().getLeaseCount())
        .description("Leases of the etcd API")
        .register(registry);
    Gauge.builder("revmirror.lease.keys", () -> service.getLeases().getKeyCount())
        .description("Keys that are attached to a lease")
        .register(registry);
    Gauge.builder(
            "revmirror.lease.limit.ratio",
            () -> (double) service.getLeases().countBytes() / LeaseTable.MAX_BYTES)
        .description("The used part of the limit on leases and their keys")
        .register(registry);
  }

  private static double readView(StoreService service, ToDoubleFunction<EngineView> reader) {
    try (EngineView view = service.openLocalView()) {
      return reader.applyAsDouble(view);
    } catch (CommitException | ViewExpiredException _) {
      return Double.NaN; // The node is recovering, or applying a large commit.
    }
  }

  private static long countSchemas(EngineView view, PrefixEntry.Status status) {
    return SchemaDefinition.listSchemaEntries(view.getCatalog().prefixes()).stream()
        .filter(entry -> entry.status() == status)
        .count();
  }

  private static long countViolatedSchemas(EngineView view) {
    return SchemaDefinition.listRecheckEntries(view.getCatalog().prefixes()).stream()
        .filter(entry -> entry.status() == PrefixEntry.Status.FAILED)
        .count();
  }

  private static long countDueRows(EngineView view) {
    KeyRange duePositions = ExpiryRule.selectDuePositions(Instant.now());
    return listExpiringIndexes(view).stream()
        .mapToLong(index -> view.countIndex(index.id(), duePositions))
        .sum();
  }

  private static double measureLagSeconds(EngineView view) {
    Instant now = Instant.now();
    List<Instant> times = new ArrayList<>(List.of(now));
    for (IndexDefinition index : listExpiringIndexes(view)) {
      view.scanIndex(
          index.id(),
          KeyRange.ALL,
          /* reverse= */ false,
          /* limit= */ 1,
          (indexKey, _) -> times.add(ExpiryRule.decodeTime(index.spec(), indexKey)));
    }
    return Duration.between(Collections.min(times), now).toMillis() / 1000.0;
  }

  private static List<IndexDefinition> listExpiringIndexes(EngineView view) {
    return view.getCatalog().definitions().stream()
        .filter(index -> index.spec().expiring() && index.isReady())
        .toList();
  }
}
