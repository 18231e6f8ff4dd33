package io.revmirror.server.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommitStateTest {
  private static final CommitState QUEUED = new CommitState.Queued();
  private static final CommitState INLINE = new CommitState.Inline();
  private static final CommitState ON_WORKER = new CommitState.OnWorker(null);
  private static final CommitState ANSWERED = new CommitState.Answered(0);

  @Test
  void allowsExactlyTheDocumentedTransitions() {
    Map<CommitState, List<CommitState>> successors =
        Map.of(
            QUEUED,
            List.of(INLINE, ON_WORKER, ANSWERED),
            INLINE,
            List.of(QUEUED, ANSWERED),
            ON_WORKER,
            List.of(ON_WORKER, QUEUED, ANSWERED),
            ANSWERED,
            List.of());

    for (CommitState state : successors.keySet()) {
      for (CommitState next : successors.keySet()) {
        if (successors.getOrDefault(state, List.of()).contains(next)) {
          assertThat(state.transitionTo(next)).isSameAs(next);
        } else {
          assertThatIllegalStateException().isThrownBy(() -> state.transitionTo(next));
        }
      }
    }
  }
}
