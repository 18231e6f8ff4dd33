package io.revmirror.bench.driver;

import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** A transaction that was refused, rejected or timed out. */
public final class CommitFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;
  private final transient @Nullable Callable<OptionalLong> outcomeResolver;

  /** Creates the failure of a transaction that certainly did not commit. */
  public CommitFailedException(String code) {
    this(code, null);
  }

  /** Creates the failure of a transaction whose outcome {@code outcomeResolver} determines. */
  public CommitFailedException(String code, @Nullable Callable<OptionalLong> outcomeResolver) {
    super("a commit failed with " + code, null, false, false);
    this.code = code;
    this.outcomeResolver = outcomeResolver;
  }

  public String getCode() {
    return code;
  }

  public boolean isOutcomeUnknown() {
    return outcomeResolver != null;
  }

  /** Blocks for the final outcome: the last attempt's revision, or empty if it did not commit. */
  public OptionalLong resolveOutcome() throws Exception {
    return outcomeResolver == null ? OptionalLong.empty() : outcomeResolver.call();
  }
}
