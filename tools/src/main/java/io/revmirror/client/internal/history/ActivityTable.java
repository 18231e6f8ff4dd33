package io.revmirror.client.internal.history;

import io.revmirror.client.history.model.WriterActivity;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Sums consecutive changes into periods of activity. */
public final class ActivityTable {
  private static final Duration MAX_PAUSE = Duration.ofMinutes(1);
  private static final int MAX_ACTIVITY_COUNT = 100_000;

  private record Author(String identity, String reason) {}

  private final boolean separatesReasons;
  private final AtomicInteger activityCount;
  private final List<WriterActivity> activities = new ArrayList<>();
  private final Map<Author, Integer> lastIndexesByAuthor = new HashMap<>();

  /** {@code activityCount} is shared by the tables that are in memory together. */
  public ActivityTable(boolean separatesReasons, AtomicInteger activityCount) {
    this.separatesReasons = separatesReasons;
    this.activityCount = activityCount;
  }

  /** Ignores a change without an origin. */
  public void addChange(ChangeCursor cursor) {
    long revision = cursor.getRevision();
    cursor
        .getOrigin()
        .ifPresent(
            origin ->
                addActivity(
                    new WriterActivity(
                        origin.identity(),
                        separatesReasons ? origin.reason() : "",
                        revision,
                        revision,
                        origin.time(),
                        origin.time(),
                        cursor.isRowChange() ? 1 : 0)));
  }

  public void addActivity(WriterActivity next) {
    Author author = new Author(next.identity(), next.reason());
    Integer index = lastIndexesByAuthor.get(author);
    if (index != null && isNear(activities.get(index), next)) {
      WriterActivity last = activities.get(index);
      activities.set(
          index,
          new WriterActivity(
              last.identity(),
              last.reason(),
              last.firstRevision(),
              next.lastRevision(),
              Collections.min(List.of(last.firstTime(), next.firstTime())),
              Collections.max(List.of(last.lastTime(), next.lastTime())),
              last.changeCount() + next.changeCount()));
    } else if (separatesReasons && activityCount.incrementAndGet() > MAX_ACTIVITY_COUNT) {
      throw Failures.fromCode(
          ErrorCode.LIMIT_EXCEEDED,
          "the selection has more than "
              + MAX_ACTIVITY_COUNT
              + " periods of activity; select fewer revisions or keys");
    } else {
      lastIndexesByAuthor.put(author, activities.size());
      activities.add(next);
    }
  }

  /** A step of the leader's clock, in either direction, ends a period like a pause. */
  private static boolean isNear(WriterActivity last, WriterActivity next) {
    return next.firstTime().isBefore(last.lastTime().plus(MAX_PAUSE))
        && last.firstTime().isBefore(next.lastTime().plus(MAX_PAUSE));
  }

  /** Returns the periods in the order of their first revisions. */
  public List<WriterActivity> getActivities() {
    return List.copyOf(activities);
  }
}
