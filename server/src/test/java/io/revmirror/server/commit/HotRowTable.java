package io.revmirror.server.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.Table;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Prints the rate at which one mirror updates one indexed row on three nodes, by the size of the
 * row's set. Each commit has a value guard, an addition and a removal. The argument is an empty
 * directory. See journal/updates-at-the-leader.md.
 */
public final class HotRowTable {
  private static final Table<String> GROUPS = Table.ofStrings("groups/");
  private static final int GROUP_SIZE = 100;
  private static final long ROUND_NANOS = SECONDS.toNanos(2);

  private HotRowTable() {}

  public static void main(String[] arguments) throws IOException {
    try (EmbeddedCluster cluster = CommitCostTable.startCluster(Path.of(arguments[0]), 3, 1, null);
        Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).connect()) {
      mirror.createIndex(IndexSpec.of("by_member", "groups/", IndexField.ofJson("/members")));
      mirror.waitForIndex("by_member", Duration.ofMinutes(1));
      for (int memberCount : List.of(10, 10, 10, 10, 10, 10, 100, 100, 1000, 1000)) {
        List<String> members =
            IntStream.range(0, memberCount).mapToObj(index -> "\"user-" + index + "\"").toList();
        mirror.put(GROUPS, "hot", "{\"isOpen\":true,\"members\":" + members + "}");
        runRound(mirror, memberCount);
      }
    }
  }

  private static void runRound(Mirror mirror, int memberCount) {
    long startNanos = System.nanoTime();
    int commitCount = 0;
    int attemptCount = 0;
    while (System.nanoTime() - startNanos < ROUND_NANOS) {
      List<CompletableFuture<CommitResult<Integer>>> commits = new ArrayList<>();
      while (commits.size() < GROUP_SIZE) {
        commits.add(replaceMember(mirror, commitCount++));
      }
      attemptCount += commits.stream().mapToInt(commit -> commit.join().attemptCount()).sum();
    }
    System.out.printf(
        "%d members: %.0f a second, %.2f attempts%n",
        memberCount,
        1e9 * commitCount / (System.nanoTime() - startNanos),
        (double) attemptCount / commitCount);
  }

  private static CompletableFuture<CommitResult<Integer>> replaceMember(Mirror mirror, int number) {
    return mirror.transactAsync(
        transaction -> {
          transaction.requireValue(GROUPS, "hot", "/isOpen", true);
          transaction.addToSet(GROUPS, "hot", "/members", "guest-" + number % 2);
          transaction.removeFromSet(GROUPS, "hot", "/members", "guest-" + (number + 1) % 2);
          return number;
        });
  }
}
