package io.revmirror.client.internal.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.CommitResult;
import io.revmirror.client.internal.commit.CommitPayload;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.RetryTiming;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunStateTest {
  private static final CommitPayload PAYLOAD =
      new TransactionBuffer(
              () -> {
                throw new AssertionError("an empty transaction opens no view");
              })
          .buildPayload(RetryTiming.ofNanos(0, 0, 0, false), "");
  private static final BodyResult.Written<String> ATTEMPT =
      new BodyResult.Written<>("value", PAYLOAD, null, 0, true, 0);
  private static final List<RunState<String>> STATES =
      List.of(
          new RunState.Created<>(),
          new RunState.AwaitingAdmission<>(),
          new RunState.AwaitingRevision<>(),
          new RunState.RunningBody<>(),
          new RunState.ConfirmingView<>(ATTEMPT),
          new RunState.Committing<>(ATTEMPT),
          new RunState.Conflicted<>(new Conflict(0, new byte[0], 1, Conflict.NO_GRANT)),
          new RunState.Read<>(),
          new RunState.Saved<>(new CommitResult<>("value", 1, TransactionId.NONE, 1), 0),
          new RunState.Failed<>(new IllegalArgumentException(), 0));

  @Test
  void allowsExactlyTheDocumentedTransitions() {
    assertThat(STATES).hasSameSizeAs(RunState.class.getPermittedSubclasses());
    assertThat(STATES.stream().map(RunStateTest::describeTransitions))
        .containsExactly(
            "Created: AwaitingAdmission RunningBody",
            "AwaitingAdmission: AwaitingRevision Failed",
            "AwaitingRevision: RunningBody",
            "RunningBody: AwaitingAdmission AwaitingRevision ConfirmingView Committing Read Failed",
            "ConfirmingView: AwaitingAdmission AwaitingRevision Committing Read Failed",
            "Committing: AwaitingRevision ConfirmingView Conflicted Saved Failed",
            "Conflicted: AwaitingRevision Failed",
            "Read:",
            "Saved:",
            "Failed:");
  }

  private static String describeTransitions(RunState<String> state) {
    return STATES.stream()
        .filter(next -> isLegal(state, next))
        .map(next -> " " + next.getClass().getSimpleName())
        .collect(joining("", state.getClass().getSimpleName() + ":", ""));
  }

  private static boolean isLegal(RunState<String> state, RunState<String> next) {
    try {
      return state.transitionTo(next).equals(next);
    } catch (IllegalStateException _) {
      return false;
    }
  }
}
