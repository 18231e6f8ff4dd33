package io.revmirror.cli.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitException;
import java.util.Map;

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
            Gauge.builder("revmirror.schemas", () -> countSchemas(service, status))
                .description("Prefixes by the state of the last schema that was set for them")
                .tag("state", tag)
                .register(registry));
  }

  private static double countSchemas(StoreService service, PrefixEntry.Status status) {
    try (EngineView view = service.openLocalView()) {
      return view.getCatalog().prefixes().listEntries(PrefixEntry.Kind.SCHEMA).stream()
          .filter(entry -> entry.status() == status)
          .count();
    } catch (CommitException _) {
      return Double.NaN; // The node is recovering.
    }
  }
}
