package io.revmirror.server.schema;

import com.networknt.schema.Error;
import com.networknt.schema.ExecutionConfig;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.SchemaException;
import java.util.Locale;

/**
 * The context of one validation, which ends it at a limit. Cost is counted in nominal nanoseconds,
 * so a value has the same result on every node.
 */
final class CostBudget extends ExecutionContext {
  /** For the library's callbacks that receive no context. */
  static final ScopedValue<CostBudget> CURRENT = ScopedValue.newInstance();

  private static final int ERROR_NANOS = 300;
  private static final ExecutionConfig CONFIG =
      ExecutionConfig.builder()
          .locale(Locale.ENGLISH)
          .formatAssertionsEnabled(true)
          .failFast(true)
          .build();

  /** The library passes on a {@link SchemaException} without logging it. */
  static final class ExceededException extends SchemaException {
    private static final long serialVersionUID = 1L;

    ExceededException(String message) {
      super(message);
    }
  }

  private final long limitNanos;
  private long costNanos;

  CostBudget(long limitNanos) {
    super(CONFIG);
    this.limitNanos = limitNanos;
  }

  long getCostNanos() {
    return costNanos;
  }

  void chargeCost(long nanos) {
    costNanos += nanos;
    if (costNanos > limitNanos) {
      throw new ExceededException(
          "checking it exceeds the limit of " + limitNanos / 1_000_000 + " ms of nominal time");
    }
  }

  @Override
  public void addError(Error error) {
    chargeCost(ERROR_NANOS);
    super.addError(error);
  }
}
