package io.revmirror.server.schema;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.SchemaDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Compiles the published schemas on a worker of every node, and checks some rows with them. A new
 * leader's first writes then wait neither for a compilation nor for classes to load. Confined to
 * the core loop.
 */
public final class SchemaPreloader {
  private static final int SAMPLE_ROW_COUNT = 8;
  private static final int MAX_SAMPLE_BYTES = 4096;
  private static final long WARM_UP_NANOS = 10_000_000;

  private record Sample(CompiledSchema schema, byte[] value) {}

  private final Executor worker;
  private RowSchemas schemas = new RowSchemas(PrefixCatalog.EMPTY);

  /** One task at a time, because each retains its catalog and its samples. */
  private volatile boolean isCompiling;

  /** Belongs to the worker while {@link #isCompiling}. */
  private long remainingWarmUpNanos = WARM_UP_NANOS;

  /** Takes a {@code worker} with one thread. */
  public SchemaPreloader(Executor worker) {
    this.worker = worker;
  }

  /** Call it periodically. */
  @SuppressWarnings("ReferenceEquality")
  public void preloadSchemas(Engine engine) {
    if (isCompiling) {
      return;
    }
    RowSchemas published = schemas.withCatalog(engine.getPublishedView().getCatalog().prefixes());
    if (published != schemas && !published.isEmpty()) {
      List<Sample> samples =
          remainingWarmUpNanos > 0 ? engine.readView(SchemaPreloader::collectSamples) : List.of();
      isCompiling = true;
      worker.execute(() -> compileSchemas(published, samples));
    }
    schemas = published;
  }

  private static List<Sample> collectSamples(EngineView view) {
    List<Sample> samples = new ArrayList<>();
    for (SchemaDefinition schema : SchemaDefinition.listDefinitions(view.getCatalog().prefixes())) {
      schema
          .document()
          .ifPresent(
              document -> {
                CompiledSchema compiled =
                    CompiledSchema.ofStoredDocument(document, schema.hasLegacyRules());
                RowVisitor collector =
                    row ->
                        row.value().length <= MAX_SAMPLE_BYTES
                            && samples.add(new Sample(compiled, row.value()));
                view.scanRows(
                    KeyRange.ofPrefix(schema.prefix()), false, SAMPLE_ROW_COUNT, collector);
              });
    }
    return samples;
  }

  private void compileSchemas(RowSchemas published, List<Sample> samples) {
    published.preloadCompilations();
    for (int index = 0; remainingWarmUpNanos > 0 && !samples.isEmpty(); index++) {
      Sample sample = samples.get(index % samples.size());
      remainingWarmUpNanos -=
          1 + sample.schema().checkValue(sample.value(), remainingWarmUpNanos).costNanos();
    }
    isCompiling = false;
  }
}
