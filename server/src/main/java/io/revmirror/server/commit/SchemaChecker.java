package io.revmirror.server.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.schema.CheckStep;
import io.revmirror.server.validation.CommitException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the checks of proposed schemas for one leader. Confined to the core loop.
 *
 * <p>A <em>round</em> takes {@link CheckStep}s on published views, and then commits its progress,
 * from which any leader continues. It reads no pending state, so no commit waits for it or outdates
 * it. Checks take turns by rounds.
 */
final class SchemaChecker {
  private static final long ROUND_NANOS = SECONDS.toNanos(2);
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChecker.class);

  private final Engine engine;
  private final Executor coreLoop;
  private final Executor worker;
  private final LongSupplier nanoClock;
  private final Function<Function<IndexCatalog, PrefixEntry>, CompletableFuture<Long>> proposer;
  private boolean isRoundRunning;
  private int roundCount;
  private PrefixCatalog catalog = PrefixCatalog.EMPTY;

  /** The entries of {@code catalog} whose check is running. */
  private List<PrefixEntry> entries = List.of();

  /** A view below this revision lacks the last round's progress. */
  private long savedRevision;

  private volatile boolean isClosed;

  SchemaChecker(
      Engine engine,
      Executor coreLoop,
      Executor worker,
      LongSupplier nanoClock,
      Function<Function<IndexCatalog, PrefixEntry>, CompletableFuture<Long>> proposer) {
    this.engine = engine;
    this.coreLoop = coreLoop;
    this.worker = worker;
    this.nanoClock = nanoClock;
    this.proposer = proposer;
  }

  /** Starts a round, if a published check needs one. */
  void scheduleRound() {
    if (isRoundRunning || engine.getRevision() < savedRevision) {
      return;
    }
    refreshEntries();
    if (!entries.isEmpty()) {
      isRoundRunning = true;
      SchemaDefinition start =
          SchemaDefinition.fromEntry(entries.get(Math.floorMod(roundCount++, entries.size())));
      submitStep(start, start, nanoClock.getAsLong() + ROUND_NANOS);
    }
  }

  void close() {
    isClosed = true;
  }

  @SuppressWarnings("ReferenceEquality") // Views share a catalog until it changes.
  private void refreshEntries() {
    try (EngineView view = engine.openView()) {
      if (view.getCatalog().prefixes() != catalog) {
        catalog = view.getCatalog().prefixes();
        entries =
            catalog.listEntries(PrefixEntry.Kind.SCHEMA).stream()
                .filter(entry -> entry.status() == PrefixEntry.Status.BUILDING)
                .toList();
      }
    }
  }

  private void submitStep(SchemaDefinition start, SchemaDefinition progress, long endNanos) {
    worker.execute(
        () -> {
          SchemaDefinition advanced = runStep(progress);
          coreLoop.execute(() -> finishStep(start, advanced, endNanos));
        });
  }

  /** Runs on the worker. Returns null if the step has to be repeated in a later round. */
  private @Nullable SchemaDefinition runStep(SchemaDefinition progress) {
    try (EngineView view = engine.openView()) {
      return CheckStep.advanceCheck(progress, view);
    } catch (ViewExpiredException _) {
      return null;
    } catch (RuntimeException e) {
      if (!isClosed) { // A deposed leader may have replaced its engine.
        LOGGER.error("A step of a schema check failed", e);
      }
      return null;
    }
  }

  private void finishStep(
      SchemaDefinition start, @Nullable SchemaDefinition progress, long endNanos) {
    if (isClosed || progress == null) {
      isRoundRunning = false;
    } else if (progress.getRunningCheck().isPresent() && nanoClock.getAsLong() - endNanos < 0) {
      submitStep(start, progress, endNanos);
    } else {
      var _ =
          proposer
              .apply(pending -> createEntry(pending, start, progress))
              .whenComplete(
                  (revision, error) -> {
                    savedRevision = error == null ? revision : savedRevision;
                    isRoundRunning = false;
                  });
    }
  }

  /** An equal id proves that the check has been running, without a pause, since the round began. */
  private static PrefixEntry createEntry(
      IndexCatalog catalog, SchemaDefinition start, SchemaDefinition progress) {
    Optional<Long> runningId =
        Optional.ofNullable(SchemaDefinition.findDefinition(catalog.prefixes(), start.prefix()))
            .flatMap(SchemaDefinition::getRunningCheck)
            .map(Check::id);
    if (!runningId.equals(start.getRunningCheck().map(Check::id))) {
      throw new CommitException(ErrorCode.CONFLICT, "the schema was replaced during its check");
    }
    return progress.toEntry();
  }
}
