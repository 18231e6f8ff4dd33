package io.revmirror.server.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.SchemaDefinition.Check;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.schema.CheckStep;
import io.revmirror.server.schema.RuleUpgrade;
import io.revmirror.server.validation.CommitException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the checks of proposed schemas for one leader. It also moves schemas from the legacy rules
 * to the current ones, and rechecks their rows. Confined to the core loop.
 *
 * <p>A <em>round</em> takes {@link CheckStep}s on published views, and then commits its progress,
 * from which any leader continues. It reads no pending state, so no commit waits for it or outdates
 * it. Checks take turns by rounds.
 */
final class SchemaChecker {
  private static final long ROUND_NANOS = SECONDS.toNanos(2);
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChecker.class);

  /** The check, or else the recheck, of {@code start} that a round advances. */
  private record Round(SchemaDefinition start, boolean isRecheck, long endNanos) {}

  private final Engine engine;
  private final Executor coreLoop;
  private final Executor worker;
  private final LongSupplier nanoClock;
  private final Function<Function<IndexCatalog, PrefixEntry>, CompletableFuture<Long>> proposer;
  private boolean isRoundRunning;
  private int roundCount;
  private PrefixCatalog catalog = PrefixCatalog.EMPTY;

  private boolean isCatalogUpgradable;

  /** Each starts one of the rounds that {@code catalog} needs. */
  private List<Runnable> roundStarters = List.of();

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

  /** Starts a round, if a published schema needs one. */
  void scheduleRound(boolean isClusterUpgraded) {
    if (isRoundRunning || engine.getRevision() < savedRevision) {
      return;
    }
    refreshRounds(isClusterUpgraded);
    if (!roundStarters.isEmpty()) {
      isRoundRunning = true;
      roundStarters.get(Math.floorMod(roundCount++, roundStarters.size())).run();
    }
  }

  void close() {
    isClosed = true;
  }

  @SuppressWarnings("ReferenceEquality") // Views share a catalog until it changes.
  private void refreshRounds(boolean isClusterUpgraded) {
    EngineView view = engine.getPublishedView();
    if (view.getCatalog().prefixes() != catalog || isClusterUpgraded != isCatalogUpgradable) {
      catalog = view.getCatalog().prefixes();
      isCatalogUpgradable = isClusterUpgraded;
      roundStarters = listRoundStarters();
    }
  }

  private List<Runnable> listRoundStarters() {
    List<Runnable> starters = new ArrayList<>();
    List<Function<IndexCatalog, PrefixEntry>> changes = new ArrayList<>();
    List<PrefixEntry> obsoleteEntries =
        new ArrayList<>(SchemaDefinition.listRecheckEntries(catalog));
    for (SchemaDefinition schema : SchemaDefinition.listDefinitions(catalog)) {
      if (schema.hasLegacyRules() && isCatalogUpgradable) {
        changes.add(
            pending -> RuleUpgrade.upgradeDefinition(findSchema(pending, schema)).toEntry());
        continue;
      }
      schema
          .getRunningCheck()
          .ifPresent(check -> starters.add(() -> startRound(schema, check, false)));
      schema
          .getRunningRecheck()
          .ifPresent(recheck -> starters.add(() -> startRound(schema, recheck, true)));
      if (schema.recheck().isPresent()) {
        byte[] recheckPrefix = schema.getRecheckPrefix();
        obsoleteEntries.removeIf(entry -> Arrays.equals(entry.prefix(), recheckPrefix));
      }
    }
    // A prefix has at most one recheck, so an entry that is obsolete stays so.
    for (PrefixEntry entry : obsoleteEntries) {
      changes.add(_ -> PrefixEntry.ofDropped(PrefixEntry.Kind.SCHEMA, entry.prefix()));
    }
    if (!changes.isEmpty()) {
      starters.addFirst(() -> finishRound(changes));
    }
    return starters;
  }

  private void startRound(SchemaDefinition schema, Check check, boolean isRecheck) {
    submitStep(new Round(schema, isRecheck, nanoClock.getAsLong() + ROUND_NANOS), check);
  }

  private void submitStep(Round round, Check progress) {
    worker.execute(() -> coreLoop.execute(runStep(round, progress)));
  }

  /** Runs on the worker, and returns the task for the core loop. */
  private Runnable runStep(Round round, Check progress) {
    try (EngineView view = engine.openView()) {
      Optional<Check> advanced = CheckStep.advanceCheck(round.start(), progress, view);
      return () -> finishStep(round, advanced);
    } catch (ViewExpiredException _) {
      // A later round repeats the step.
    } catch (RuntimeException e) {
      if (!isClosed) { // A deposed leader may have replaced its engine.
        LOGGER.error("A step of a schema check failed", e);
      }
    }
    return () -> isRoundRunning = false;
  }

  /** {@code progress} is empty if the check has passed. */
  private void finishStep(Round round, Optional<Check> progress) {
    boolean hasFailed = progress.filter(Check::hasFailed).isPresent();
    if (isClosed) {
      isRoundRunning = false;
    } else if (progress.isPresent() && !hasFailed && nanoClock.getAsLong() - round.endNanos() < 0) {
      submitStep(round, progress.get());
    } else if (round.isRecheck()) {
      if (hasFailed) {
        LOGGER.warn(
            "Rows that 0.6.0 saved violate the schema of prefix '{}'; `revmirror schema list` names them",
            Keys.toDisplayString(round.start().prefix()));
      }
      finishRound(List.of(pending -> createRecheckEntry(pending, round.start(), progress)));
    } else {
      finishRound(List.of(pending -> createEntry(pending, round.start(), progress)));
    }
  }

  /** Commits each of {@code changes}. A later round repeats one that is refused. */
  private void finishRound(List<Function<IndexCatalog, PrefixEntry>> changes) {
    CompletableFuture<?>[] commits =
        changes.stream()
            .map(proposer)
            .map(commit -> commit.thenAccept(this::raiseSavedRevision))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(commits).whenComplete((_, _) -> isRoundRunning = false);
  }

  private void raiseSavedRevision(long revision) {
    savedRevision = Math.max(savedRevision, revision);
  }

  /**
   * An equal id and equal rules prove that the check has been running, without a pause, since the
   * round began.
   */
  private static PrefixEntry createEntry(
      IndexCatalog catalog, SchemaDefinition start, Optional<Check> progress) {
    SchemaDefinition current = findSchema(catalog, start);
    Check check = start.getRunningCheck().orElseThrow();
    if (!current.getRunningCheck().map(Check::id).equals(Optional.of(check.id()))
        || current.hasLegacyRules() != start.hasLegacyRules()) {
      throw createReplacedFailure();
    }
    return progress
        .map(current::withCheck)
        .orElseGet(
            () ->
                SchemaDefinition.ofDocument(
                    start.prefix(), check.document(), start.hasLegacyRules()))
        .toEntry();
  }

  /** A recheck ends for good when its document is replaced or dropped, so it needs no id. */
  private static PrefixEntry createRecheckEntry(
      IndexCatalog catalog, SchemaDefinition start, Optional<Check> progress) {
    SchemaDefinition current = findSchema(catalog, start);
    if (current.recheck().isEmpty()) {
      throw createReplacedFailure();
    }
    return progress
        .map(current::createRecheckEntry)
        .orElseGet(() -> current.withoutRecheck().toEntry());
  }

  private static SchemaDefinition findSchema(IndexCatalog catalog, SchemaDefinition start) {
    SchemaDefinition current = SchemaDefinition.findDefinition(catalog.prefixes(), start.prefix());
    if (current == null) {
      throw createReplacedFailure();
    }
    return current;
  }

  private static CommitException createReplacedFailure() {
    return new CommitException(ErrorCode.CONFLICT, "the schema was replaced during its check");
  }
}
