package io.revmirror.server.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.validation.CommitException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits the prefix entries of the {@link SchemaChecker}. Confined to the core loop.
 *
 * <p>Liveness: a check that was admitted must be able to end, so {@link PrefixCatalog#MAX_BYTES}
 * refuses none of these entries. They exceed it by {@code VIOLATION_RESERVE_BYTES} at most, plus a
 * cursor and one violation for each schema.
 */
final class SchemaProgressWriter implements BackgroundJob {
  private static final int VIOLATION_RESERVE_BYTES = 256 << 10;
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** Longer than that delay and a round, so a check without a failure since has been dropped. */
  private static final long STALL_REPORT_NANOS = SECONDS.toNanos(5);

  private final Function<Procedure<Boolean>, CompletableFuture<ProcedureResult<Boolean>>> submitter;
  private final EventLoop coreLoop;
  private final LongSupplier nanoClock;
  private @Nullable String failure;
  private long failureNanos;

  SchemaProgressWriter(
      Function<Procedure<Boolean>, CompletableFuture<ProcedureResult<Boolean>>> submitter,
      EventLoop coreLoop,
      LongSupplier nanoClock) {
    this.submitter = submitter;
    this.coreLoop = coreLoop;
    this.nanoClock = nanoClock;
  }

  /**
   * See {@link CommitPipeline#proposePrefixEntry}. A refusal is delayed, because the checker then
   * repeats its round.
   */
  CompletableFuture<Long> proposeEntry(Function<IndexCatalog, PrefixEntry> change) {
    CompletableFuture<Long> revision = new CompletableFuture<>();
    Procedure<Boolean> procedure =
        draft -> {
          IndexCatalog catalog = draft.getCatalog();
          draft.putPrefixEntry(limitViolations(catalog.prefixes(), change.apply(catalog)));
          return true;
        };
    var _ =
        submitter
            .apply(procedure)
            .whenComplete(
                (result, error) -> {
                  if (error == null) {
                    failure = null;
                    revision.complete(result.revision());
                  } else if (error instanceof CommitException e
                      && e.getCode() == ErrorCode.CONFLICT) {
                    revision.completeExceptionally(error);
                  } else {
                    failure = error.getMessage();
                    failureNanos = nanoClock.getAsLong();
                    coreLoop.schedule(
                        RETRY_DELAY_NANOS, () -> revision.completeExceptionally(error));
                  }
                });
    return revision;
  }

  @Override
  public Optional<String> describeStall() {
    return Optional.ofNullable(failure)
        .filter(_ -> nanoClock.getAsLong() - failureNanos < STALL_REPORT_NANOS)
        .map(cause -> "cannot save the progress of a schema check: " + cause);
  }

  /** The first violation always stays, because it makes the check fail. */
  private static PrefixEntry limitViolations(PrefixCatalog catalog, PrefixEntry entry) {
    if (entry.kind() != PrefixEntry.Kind.SCHEMA
        || entry.status() == PrefixEntry.Status.DROPPED
        || catalog.withEntry(entry).countBytes()
            <= PrefixCatalog.MAX_BYTES + VIOLATION_RESERVE_BYTES) {
      return entry;
    }
    SchemaDefinition definition = SchemaDefinition.fromEntry(entry);
    return definition
        .check()
        .filter(check -> check.violations().size() > 1)
        .map(
            check ->
                new Check(
                    check.id(),
                    check.document(),
                    check.hasFailed(),
                    check.cursor(),
                    check.checkedRowCount(),
                    check.violations().subList(0, 1)))
        .map(check -> definition.withCheck(check).toEntry())
        .orElse(entry);
  }
}
