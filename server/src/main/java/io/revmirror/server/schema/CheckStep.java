package io.revmirror.server.schema;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks the next existing rows against a schema.
 *
 * <p>Safety (P14): the rows may be of any revision at which the check is running. Every later write
 * has had to satisfy the schema, so a row that passes here stays valid.
 */
public final class CheckStep implements RowVisitor {
  /** The nominal time of a step, by which it can delay an expensive commit on the same worker. */
  private static final long STEP_NANOS = 2_000_000;

  private static final int ROW_NANOS = 200;

  private final byte[] prefix;
  private final CompiledSchema schema;
  private final List<String> violations;
  private long checkedRowCount;
  private long costNanos;
  private byte @Nullable [] nextKey;

  private CheckStep(SchemaDefinition definition, Check check) {
    prefix = definition.prefix();
    schema = CompiledSchema.ofStoredDocument(check.document(), definition.hasLegacyRules());
    violations = new ArrayList<>(check.violations());
    checkedRowCount = check.checkedRowCount();
  }

  /**
   * Takes the running check or recheck of {@code definition}. Returns it after it has advanced or
   * failed, or nothing if it has passed.
   */
  public static Optional<Check> advanceCheck(
      SchemaDefinition definition, Check check, RowReader rows) {
    CheckStep step = new CheckStep(definition, check);
    rows.scanRows(new KeyRange(check.cursor(), Keys.getPrefixEnd(step.prefix)), false, step);
    byte[] nextKey = step.nextKey;
    if (nextKey == null && step.violations.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Check(
            check.id(),
            check.document(),
            nextKey == null || step.hasMaxViolations(),
            nextKey == null ? new byte[0] : nextKey,
            step.checkedRowCount,
            step.violations));
  }

  @Override
  public boolean visitRow(StoredRow row) {
    if (costNanos >= STEP_NANOS || hasMaxViolations()) {
      nextKey = row.key();
      return false;
    }
    CompiledSchema.Result result = schema.checkValue(row.value(), Long.MAX_VALUE);
    costNanos += ROW_NANOS + result.costNanos();
    checkedRowCount++;
    if (result.violation() != null) {
      violations.add(CompiledSchema.describeViolation(row.key(), prefix, result.violation()));
    }
    return true;
  }

  private boolean hasMaxViolations() {
    return violations.size() >= SchemaDefinition.MAX_VIOLATION_COUNT;
  }
}
