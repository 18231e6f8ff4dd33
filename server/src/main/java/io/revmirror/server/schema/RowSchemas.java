package io.revmirror.server.schema;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.SchemaDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The schemas that a write must satisfy under one catalog: those in force, and those whose check is
 * running. A key is subject to those of all its prefixes. Thread-safe.
 */
public final class RowSchemas {
  private static final CompiledSchema.Result NO_CHECK = new CompiledSchema.Result(0, null);

  /**
   * Compiles at the first use, so that a change of the catalog costs the consensus thread little.
   */
  private static final class Rule {
    private final byte[] prefix;
    private final String document;
    private volatile @Nullable CompiledSchema compiled;

    Rule(byte[] prefix, String document) {
      this.prefix = prefix;
      this.document = document;
    }

    CompiledSchema getSchema() {
      CompiledSchema schema = compiled;
      if (schema == null) {
        schema = CompiledSchema.compileDocument(document);
        compiled = schema;
      }
      return schema;
    }
  }

  private final PrefixCatalog catalog;
  private final List<Rule> rules = new ArrayList<>();

  public RowSchemas(PrefixCatalog catalog) {
    this.catalog = catalog;
    for (SchemaDefinition definition : SchemaDefinition.listDefinitions(catalog)) {
      byte[] prefix = definition.prefix();
      definition.document().ifPresent(document -> rules.add(new Rule(prefix, document)));
      definition
          .getRunningCheck()
          .ifPresent(check -> rules.add(new Rule(prefix, check.document())));
    }
  }

  /** Returns the schemas of {@code newCatalog}, which are these if it is the same object. */
  @SuppressWarnings("ReferenceEquality")
  public RowSchemas withCatalog(PrefixCatalog newCatalog) {
    return newCatalog == catalog ? this : new RowSchemas(newCatalog);
  }

  public boolean isEmpty() {
    return rules.isEmpty();
  }

  /** Compiles every schema. The compilations stay shared while this object is reachable. */
  public void compileAll() {
    rules.forEach(Rule::getSchema);
  }

  /**
   * Checks a row that is being written. The violation of the result also names the key. If the
   * check stops at {@code limitNanos}, the cost of the result exceeds it.
   */
  public CompiledSchema.Result checkRow(byte[] key, byte[] value, long limitNanos) {
    long costNanos = 0;
    for (Rule rule : rules) {
      if (Keys.hasPrefix(key, rule.prefix)) {
        CompiledSchema.Result result =
            RecentResults.checkValue(rule.getSchema(), value, limitNanos - costNanos);
        costNanos += result.costNanos();
        if (result.violation() != null) {
          return new CompiledSchema.Result(
              costNanos, CompiledSchema.describeViolation(key, rule.prefix, result.violation()));
        }
      }
    }
    return costNanos == 0 ? NO_CHECK : new CompiledSchema.Result(costNanos, null);
  }
}
