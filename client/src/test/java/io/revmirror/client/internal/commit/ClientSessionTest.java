package io.revmirror.client.internal.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientSessionTest {
  private static final CommitPayload PAYLOAD =
      new CommitPayload(
          0, List.of(), List.of(), false, false, List.of(), List.of(), 0, RetryTiming.UNKNOWN, "");

  private final ClientSession session = new ClientSession(7);
  private final TransactionId first = session.beginAttempt(() -> {});
  private final TransactionId second = session.beginAttempt(() -> {});

  @Test
  void unknownOutcomeIsListedUntilARequestWithItHasCommitted() {
    assertThat(createRequest().acknowledgedSequence()).isZero();
    session.endAttempt(first, false);
    assertThat(createRequest().acknowledgedSequence()).isEqualTo(1);
    assertThat(createRequest().unresolvedSequences()).containsExactly(1L);

    session.onCommitted(createRequest());
    assertThat(createRequest().unresolvedSequences()).isEmpty();
  }

  @Test
  void announcedAttemptIsAcknowledgedOnlyLongAfterItsCallHasEnded() {
    CompletableFuture<String> callResult = new CompletableFuture<>();
    session.endAnnouncedAttempt(first, callResult);
    countTicks(2 * AnnouncedAttempts.RETENTION_TICKS);
    callResult.complete("saved");
    countTicks(AnnouncedAttempts.RETENTION_TICKS);
    assertThat(createRequest().acknowledgedSequence()).isZero();

    countTicks(1);
    assertThat(createRequest().acknowledgedSequence()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"70000, 1", "0, 1300"})
  void announcedAttemptOfABlockedCallIsRetainedWithoutHoldingTheWatermark(
      int laterAttemptCount, int tickCount) {
    session.endAnnouncedAttempt(first, new CompletableFuture<>());
    for (int count = 0; count < laterAttemptCount; count++) {
      session.endAttempt(session.beginAttempt(() -> {}), true);
    }

    countTicks(tickCount);

    assertThat(createRequest().acknowledgedSequence()).isEqualTo(1);
    assertThat(createRequest().unresolvedSequences()).containsExactly(1L);
  }

  @Test
  void sessionEndsBeforeTheStoreDiscardsItsUnknownOutcomes() {
    int unknownCount = 0;
    for (; session.hasRoomForUnknownOutcomes() && unknownCount < 262_144; unknownCount++) {
      session.endAttempt(session.beginAttempt(() -> {}), false);
      session.onCommitted(createRequest());
    }

    assertThat(unknownCount).isBetween(10_000, 131_072);
  }

  private CommitRequest createRequest() {
    return session.createRequest(
        second, PAYLOAD, 0, Conflict.NO_GRANT, false, new Admission(0, false, false));
  }

  private void countTicks(long tickCount) {
    for (long tick = 0; tick < tickCount; tick++) {
      session.countTick();
    }
  }
}
