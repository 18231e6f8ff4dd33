package io.revmirror.client.internal.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.internal.StreamPosition;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.protocol.cluster.ClusterHistory;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FeedPositionsTest {
  private static final UUID CLUSTER_ID = new UUID(0, 1);
  private static final FeedPosition FIRST_POSITION =
      FeedPositions.createPosition(CLUSTER_ID, createHistory(1), 2);

  @Test
  void positionOfTheOldestRetainedLeaderResumes() {
    assertThat(resolveFirstPosition(ClusterHistory.MAX_EPOCH_COUNT)).isEqualTo(FIRST_POSITION);
  }

  @Test
  void positionOfAnEarlierLeaderResumes() {
    ExpectedFailure.assertFails(
        "over 1024 elections ago",
        () ->
            assertThatCode(() -> resolveFirstPosition(ClusterHistory.MAX_EPOCH_COUNT + 1))
                .doesNotThrowAnyException());
  }

  private static FeedPosition resolveFirstPosition(int leaderCount) {
    return FeedPositions.resolveStart(
        FeedOptions.DEFAULT.withStartAfter(FIRST_POSITION),
        new StreamPosition(CLUSTER_ID, createHistory(leaderCount), leaderCount + 1));
  }

  /** Each leader has made one commit. */
  private static ClusterHistory createHistory(int leaderCount) {
    ClusterHistory history = ClusterHistory.EMPTY;
    for (int number = 1; number <= leaderCount; number++) {
      history = history.withEpoch(new ClusterHistory.Epoch(number, number));
    }
    return history;
  }
}
