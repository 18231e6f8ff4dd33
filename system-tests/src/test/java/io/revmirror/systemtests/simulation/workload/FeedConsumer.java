package io.revmirror.systemtests.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.ChangeFeed;
import io.revmirror.client.Client;
import io.revmirror.client.FeedChange;
import io.revmirror.client.FeedCommit;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.FeedHistory;
import io.revmirror.systemtests.simulation.model.Item;
import io.revmirror.systemtests.simulation.model.RowImage;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulationLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * The consumer of a change feed on one machine. It stores its position atomically with each commit,
 * and both survive a restart of the application. Each operation blocks an application thread.
 */
final class FeedConsumer {
  private static final double RESTART_PROBABILITY = 0.01;

  private final Scheduler scheduler;
  private final ClientHistory history;
  private final FeedOptions options;
  private List<FeedHistory.Entry> entries;

  /** Null before the first subscription and after {@code COMPACTED}. */
  private String storedPosition;

  FeedConsumer(Scheduler scheduler, ClientHistory history, Keyspaces keyspaces) {
    this.scheduler = scheduler;
    this.history = history;
    FeedOptions base = FeedOptions.DEFAULT.withPreviousRows(scheduler.drawBoolean(0.75));
    options =
        scheduler.drawBoolean(0.3)
            ? base.withKeyspaces(keyspaces.drawScope().toArray(String[]::new))
            : base.withKeyPrefix(
                scheduler.drawElement(List.of("", Item.KEY_PREFIX, Item.KEY_PREFIX + "a")));
  }

  /** Subscribes and polls until {@code isStopped}, or until a random restart of the consumer. */
  void consumeUntilRestart(Application application, BooleanSupplier isStopped) {
    consumeUntil(
        application, () -> isStopped.getAsBoolean() || scheduler.drawBoolean(RESTART_PROBABILITY));
  }

  /** Polls until the stored position has reached the current revision of the store. */
  void consumeToCurrentRevision(Application application) {
    long revision = application.directClient.readFresh(View::getRevision).revision();
    BooleanSupplier isCurrent = () -> storedPosition != null && getStoredRevision() >= revision;
    while (!isCurrent.getAsBoolean()) {
      consumeUntil(application, isCurrent);
    }
  }

  private void consumeUntil(Application application, BooleanSupplier isFinished) {
    // Without keyspaces in the options, a partial mirror would subscribe to its own.
    Client client =
        scheduler.drawElement(
            options.getKeyspaces().isEmpty()
                ? List.of(application.mirror, application.directClient)
                : application.getClients());
    try (ChangeFeed feed = openFeed(client)) {
      while (!isFinished.getAsBoolean()) {
        if (!tryConsumeCommit(feed)) {
          ApplicationThread.sleepFor(application.process, scheduler.drawNanos(1, 100));
        }
      }
    } catch (RejectedException e) {
      if (e.getCode() != ErrorCode.COMPACTED) {
        throw e;
      }
      SimulationLog.recordEvent("feed failure COMPACTED", e.getMessage());
      storedPosition = null;
    }
  }

  private ChangeFeed openFeed(Client client) {
    if (storedPosition != null) {
      ChangeFeed feed =
          client.subscribe(options.withStartAfter(FeedPosition.parse(storedPosition)));
      SimulationLog.recordEvent("feed resumption", storedPosition);
      return feed;
    }
    ChangeFeed feed = client.subscribe(options);
    storedPosition = feed.getPosition().toString();
    SimulationLog.recordEvent("feed start", storedPosition);
    entries = new ArrayList<>();
    history.feeds.add(
        new FeedHistory(
            options.getKeyPrefix(),
            options.getKeyspaces(),
            options.includesPreviousRows(),
            getStoredRevision(),
            entries));
    return feed;
  }

  private boolean tryConsumeCommit(ChangeFeed feed) {
    Optional<FeedCommit> commit = pollCommit(feed);
    if (commit.isPresent()) {
      List<FeedChange<byte[]>> changes = commit.get().getChanges(Table.RAW);
      assertThat(changes).as("changes of a feed commit").isNotEmpty();
      SimulationLog.recordEvent("feed commit", commit.get().getPosition());
      storePosition(commit.get().getPosition(), changes.stream().map(this::toChange).toList());
    } else if (feed.getPosition().revision() != getStoredRevision()) {
      SimulationLog.recordEvent("feed progress", feed.getPosition());
      storePosition(feed.getPosition(), List.of());
    }
    return commit.isPresent();
  }

  private static Optional<FeedCommit> pollCommit(ChangeFeed feed) {
    try {
      // A positive timeout would wait in real time.
      return feed.pollCommit(Duration.ZERO);
    } catch (UnavailableException e) {
      SimulationLog.recordEvent("feed failure " + e.getCode(), e.getMessage());
      return Optional.empty();
    } catch (InterruptedException e) {
      throw new AssertionError("an application thread was interrupted", e);
    }
  }

  private void storePosition(FeedPosition position, List<FeedHistory.Change> changes) {
    entries.add(new FeedHistory.Entry(position.revision(), changes));
    storedPosition = position.toString();
  }

  private long getStoredRevision() {
    return FeedPosition.parse(storedPosition).revision();
  }

  private FeedHistory.Change toChange(FeedChange<byte[]> change) {
    String rawKey = new String(change.getRawKey(), UTF_8);
    if (!rawKey.startsWith(Item.KEY_PREFIX)) {
      return new FeedHistory.Change(rawKey, null, null);
    }
    String key = rawKey.substring(Item.KEY_PREFIX.length());
    return new FeedHistory.Change(
        rawKey,
        options.includesPreviousRows() ? toImage(key, change.getPreviousRow().orElse(null)) : null,
        toImage(key, change.getRow().orElse(null)));
  }

  private static RowImage toImage(String key, Row<byte[]> row) {
    return row == null
        ? null
        : new RowImage(
            key,
            new String(row.value(), UTF_8),
            row.createRevision(),
            row.modRevision(),
            row.version());
  }
}
