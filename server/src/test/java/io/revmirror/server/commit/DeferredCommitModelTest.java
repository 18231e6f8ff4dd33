package io.revmirror.server.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Checks for missed and false conflicts while grants reorder the requests. {@link CommitModelTest}
 * cannot, because it predicts replies from the order of submission.
 */
class DeferredCommitModelTest {
  private static final int KEY_COUNT = 12;

  private record Attempt(
      long readRevision,
      List<String> readKeys,
      String writtenKey,
      CompletableFuture<Message> reply) {}

  @Test
  void conflictsAreExactWhileGrantsDeferWrites() {
    for (long seed = 0; seed < 30; seed++) {
      try (TestLeader leader = new TestLeader(TestLeader.CONFIG)) {
        checkAttempts(runHistory(leader, new SplittableRandom(seed)));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static List<Attempt> runHistory(TestLeader leader, SplittableRandom random) {
    TestSession session = new TestSession(leader);
    List<Attempt> attempts = new ArrayList<>();
    List<Attempt> unanswered = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      long readRevision = leader.getView().getRevision();
      TestTransaction request = session.beginTransaction();
      List<String> readKeys =
          Stream.generate(() -> chooseKey(random)).limit(random.nextInt(3)).toList();
      Optional<Attempt> answered =
          unanswered.stream()
              .filter(attempt -> attempt.reply().getNow(null) instanceof Conflict)
              .findFirst();
      answered.ifPresent(unanswered::remove);
      if (answered.isPresent() && random.nextInt(4) > 0) {
        request.useGrant((Conflict) answered.get().reply().resultNow());
        readKeys = answered.get().readKeys();
      }
      readKeys.forEach(request::readKey);
      String writtenKey = chooseKey(random);
      attempts.add(
          new Attempt(
              readRevision,
              readKeys,
              writtenKey,
              request.putRow(writtenKey, "step " + step).submit()));
      unanswered.add(attempts.getLast());
      leader.advanceTime(Duration.ofNanos(random.nextInt(500_000)));
      while (random.nextBoolean()) {
        leader.commitNext();
      }
    }
    for (int round = 0; round < attempts.size(); round++) {
      leader.commitAll();
      leader.advanceTime(Duration.ofMillis(10));
    }
    return attempts;
  }

  private static void checkAttempts(List<Attempt> attempts) {
    Map<Long, String> keysByRevision = new LinkedHashMap<>();
    for (Attempt attempt : attempts) {
      if (attempt.reply().resultNow() instanceof Committed committed) {
        assertThat(keysByRevision.put(committed.revision(), attempt.writtenKey())).isNull();
      }
    }
    NavigableMap<Long, String> log = new TreeMap<>(keysByRevision);
    assertThat(List.copyOf(keysByRevision.keySet()))
        .as("revisions in the order of submission")
        .isNotEqualTo(List.copyOf(log.keySet()));

    for (Attempt attempt : attempts) {
      switch (attempt.reply().resultNow()) {
        case Committed committed ->
            assertThat(
                    log.subMap(attempt.readRevision(), false, committed.revision(), false).values())
                .noneMatch(attempt.readKeys()::contains);
        case Conflict conflict ->
            assertThat(new String(conflict.key(), UTF_8))
                .isIn(attempt.readKeys())
                .isIn(
                    log.subMap(attempt.readRevision(), false, conflict.revision(), true).values());
        case Message other -> throw new AssertionError("unexpected reply " + other);
      }
    }
  }

  private static String chooseKey(SplittableRandom random) {
    return "key-" + random.nextInt(KEY_COUNT);
  }
}
