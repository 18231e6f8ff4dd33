package io.revmirror.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadRequestersTest {
  private static final long OWN_NONCE = 7;
  private static final long PEER_NONCE = 8;

  private final ReadRequesters requesters = new ReadRequesters(OWN_NONCE);

  ReadRequestersTest() {
    requesters.setLeaderTerm(1);
    requesters.tick(0);
  }

  @Test
  void requestAfterPauseAgesFromTheNextTick() {
    requesters.recordRequest(PEER_NONCE);
    assertThat(requesters.getAgeNanosByNonce()).containsEntry(PEER_NONCE, 0L);
    requesters.tick(SECONDS.toNanos(60));
    requesters.tick(SECONDS.toNanos(60) + 5);
    assertThat(requesters.getAgeNanosByNonce()).isEqualTo(Map.of(OWN_NONCE, 0L, PEER_NONCE, 5L));
  }

  @Test
  void unknownRequestersAgeOnlyWithinOneTermAsLeader() {
    requesters.tick(100);
    assertThat(requesters.getAgeNanosByNonce()).containsEntry(ReadRequesters.UNKNOWN_NONCE, 100L);
    long nowNanos = 100;
    for (long term : new long[] {3, 0, 0}) {
      requesters.setLeaderTerm(term);
      assertThat(requesters.getAgeNanosByNonce()).containsEntry(ReadRequesters.UNKNOWN_NONCE, 0L);
      requesters.tick(++nowNanos);
      requesters.tick(++nowNanos);
    }
  }
}
