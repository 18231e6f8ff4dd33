package io.revmirror.server.schema;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.SchemaDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The schemas that a write must satisfy under one catalog: those in force, and those whose check is
 * running. A key is subject to those of all its prefixes. Thread-safe.
 */
public final class RowSchemas {
  private static final CompiledSchema.Result NO_CHECK = new CompiledSchema.Result(0, null);

  /** Hashes its document at the first use, so that a change of the catalog costs little. */
  private static final class Rule {
    private final byte[] prefix;
    private final String document;
    private final boolean hasLegacyRules;
    private volatile @Nullable CompiledSchema compiled;

    Rule(SchemaDefinition definition, String document) {
      this.prefix = definition.prefix();
      this.hasLegacyRules = definition.hasLegacyRules();
      this.document = document;
    }

    CompiledSchema getSchema() {
      CompiledSchema schema = compiled;
      if (schema == null) {
        schema = CompiledSchema.ofStoredDocument(document, hasLegacyRules);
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
      definition.document().ifPresent(document -> rules.add(new Rule(definition, document)));
      definition
          .getRunningCheck()
          .ifPresent(check -> rules.add(new Rule(definition, check.document())));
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

  /** Returns the share of this process's heap that compiled schemas may take. */
  public static long getMaxHeapBytes() {
    return SchemaCache.SHARED.getCapacityBytes();
  }

  /** Compiles the schemas, as far as they fit into {@link #getMaxHeapBytes}. */
  void preloadCompilations() {
    var _ = fitsHeap(rules.stream().map(Rule::getSchema).toList());
  }

  /**
   * Returns whether {@code prefix} may get the schema {@code proposed}: all schemas then fit into
   * {@link #getMaxHeapBytes}, or need no more than now. It may have to compile them.
   */
  public boolean hasRoomFor(byte[] prefix, CompiledSchema proposed) {
    long proposedBytes = proposed.estimateHeapBytes();
    List<CompiledSchema> remaining = new ArrayList<>(List.of(proposed));
    for (Rule rule : rules) {
      if (!Arrays.equals(rule.prefix, prefix)) {
        remaining.add(rule.getSchema());
      } else if (proposedBytes <= rule.getSchema().estimateHeapBytes()) {
        return true;
      }
    }
    return fitsHeap(remaining);
  }

  private static boolean fitsHeap(List<CompiledSchema> schemas) {
    Set<CompiledSchema> counted = new HashSet<>();
    long totalBytes = 0;
    for (CompiledSchema schema : schemas) {
      totalBytes += counted.add(schema) ? schema.estimateHeapBytes() : 0;
      if (totalBytes > getMaxHeapBytes()) {
        return false;
      }
    }
    return true;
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
