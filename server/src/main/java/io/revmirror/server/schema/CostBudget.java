package io.revmirror.server.schema;

import com.networknt.schema.Error;
import com.networknt.schema.ExecutionConfig;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.SchemaException;
import java.util.List;
import java.util.Locale;

/**
 * The context of one validation, which ends it at a limit. Cost is counted in nominal nanoseconds,
 * so a value has the same result on every node.
 */
final class CostBudget extends ExecutionContext {
  /** For the library's callbacks that receive no context. */
  static final ScopedValue<CostBudget> CURRENT = ScopedValue.newInstance();

  private static final int ERROR_NANOS = 300;
  private static final int MESSAGE_NANOS_PER_CHARACTER = 4;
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
    if ("not".equals(error.getKeyword())) { // The library has serialized the subschema for it.
      for (Object argument : error.getArguments()) {
        chargeCost((long) MESSAGE_NANOS_PER_CHARACTER * String.valueOf(argument).length());
      }
    }
    super.addError(error);
    releaseErrors(getErrors().size() - 1);
  }

  /**
   * Replaces the errors from {@code startIndex} on with one reference to the first error. Only that
   * one is reported, and the library only tests whether a subschema has made the list longer.
   */
  void releaseErrors(int startIndex) {
    List<Error> errors = getErrors();
    if (errors.size() > startIndex) {
      errors.subList(startIndex + 1, errors.size()).clear();
      errors.set(startIndex, errors.getFirst());
    }
  }
}
