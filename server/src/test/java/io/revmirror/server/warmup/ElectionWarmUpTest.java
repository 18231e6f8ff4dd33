package io.revmirror.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.model.LogPosition;
import org.junit.jupiter.api.Test;

class ElectionWarmUpTest {
  @Test
  void tenLeadersAreElectedAndReplicateEntries() {
    LogPosition lastPosition = new ElectionWarmUp().runTerms();

    assertThat(lastPosition.term()).isEqualTo(11);
    assertThat(lastPosition.index()).isGreaterThan(500);
  }
}
