package io.revmirror.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import io.etcd.jetcd.options.WatchOption;
import io.etcd.jetcd.watch.WatchEvent;
import io.revmirror.etcd.api.LockGrpc;
import io.revmirror.etcd.api.LockRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs unmodified etcd clients against a follower. */
class EtcdClientsTest {
  @TempDir static Path directory;
  @AutoClose static EtcdCluster cluster;
  private static String address;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new EtcdCluster(directory, 3);
    address = cluster.getAddress(cluster.getFollowerId());
  }

  @Test
  void servesEtcdctl() throws IOException {
    assertThat(runEtcdctl("put ctl/a first")).isEqualTo("OK\n");
    long revision =
        Long.parseLong(
            runEtcdctl("get ctl/a -w json").replaceAll("(?s).*\"mod_revision\":(\\d+).*", "$1"));
    assertThat(
            runEtcdctl(
                "txn", "value(\"ctl/a\") = \"first\"\n\nput ctl/a second\nput ctl/b other\n\n\n"))
        .startsWith("SUCCESS");
    assertThat(runEtcdctl("get --prefix ctl/")).isEqualTo("ctl/a\nsecond\nctl/b\nother\n");
    assertThat(runEtcdctl("get --prefix ctl/ --rev " + revision)).isEqualTo("ctl/a\nfirst\n");
    assertThat(runEtcdctl("del --prefix ctl/")).isEqualTo("2\n");

    assertThat(runEtcdctl("compaction " + (revision + 1))).startsWith("compacted revision");
    assertThat(runEtcdctl("get ctl/a --rev " + revision))
        .contains("required revision has been compacted");
    assertThat(runEtcdctl("watch ctl/a --rev " + revision))
        .contains("required revision has been compacted");
    assertThat(runEtcdctl("member list").lines())
        .hasSize(3)
        .anyMatch(line -> line.contains("http://" + address));
    assertThat(runEtcdctl("endpoint status")).contains("3.5.");
    assertThat(runEtcdctl("endpoint health")).contains("is healthy");
    assertThat(runEtcdctl("user list")).contains("Unimplemented", "UserList");
  }

  @Test
  void servesTheLeasesOfEtcdctl() throws IOException {
    String leaseId = runEtcdctl("lease grant 600").split(" ", -1)[1];
    assertThat(runEtcdctl("put leased/a x --lease " + leaseId)).isEqualTo("OK\n");
    assertThat(runEtcdctl("lease list")).contains(leaseId);
    assertThat(runEtcdctl("lease timetolive --keys " + leaseId))
        .contains("TTL(600s)", "[leased/a]");
    assertThat(runEtcdctl("lease keep-alive --once " + leaseId))
        .contains("keepalived with TTL(600)");
    assertThat(runEtcdctl("lease revoke " + leaseId)).contains("revoked");
    assertThat(runEtcdctl("get leased/a")).isEmpty();
    assertThat(runEtcdctl("lease timetolive " + leaseId)).contains("already expired");
  }

  @Test
  void lockAndElectionPassToTheNextProcess() throws Exception {
    Process holder = startEtcdctl("lock --ttl 2 job");
    Process leader = startEtcdctl("elect seat first");
    try {
      String lockKey = holder.inputReader(UTF_8).readLine();
      String seatKey = leader.inputReader(UTF_8).readLine();
      assertThat(runEtcdctl("get --prefix --keys-only job/")).isEqualTo(lockKey + "\n\n");
      assertThat(runEtcdctl("get --print-value-only " + seatKey)).isEqualTo("first\n");

      holder.destroyForcibly(); // Only the expiry of its lease releases the lock.
      assertThat(runEtcdctl("lock job echo acquired")).isEqualTo("acquired\n");

      Process successor = startEtcdctl("elect seat second");
      leader.destroy();
      try {
        assertThat(successor.inputReader(UTF_8).lines().limit(2)).endsWith("second");
        assertThat(runEtcdctl("get " + seatKey)).isEmpty();
      } finally {
        successor.destroyForcibly();
      }
    } finally {
      holder.destroyForcibly();
      leader.destroyForcibly();
    }
  }

  @Test
  void jetcdLockPassesInOrderAndSkipsContendersThatHaveLeft() throws Exception {
    ByteSequence name = toSequence("queue");
    try (Client client = Client.builder().endpoints("http://" + address).build();
        EtcdConnection raw = new EtcdConnection(address)) {
      List<Long> leaseIds =
          Stream.generate(() -> client.getLeaseClient().grant(600).join().getID())
              .limit(5)
              .toList();
      IntConsumer waitForKeyCount =
          count ->
              await()
                  .atMost(Duration.ofMinutes(1))
                  .until(
                      () ->
                          client
                                  .getKVClient()
                                  .get(name, GetOption.builder().isPrefix(true).build())
                                  .join()
                                  .getCount()
                              == count);
      ByteSequence heldKey = client.getLockClient().lock(name, leaseIds.get(0)).join().getKey();
      assertThat(client.getLockClient().lock(name, leaseIds.get(0)).join().getKey())
          .isEqualTo(heldKey);
      Future<?> canceled =
          LockGrpc.newFutureStub(raw.getChannel())
              .lock(
                  LockRequest.newBuilder()
                      .setName(EtcdConnection.toBytes("queue"))
                      .setLease(leaseIds.get(1))
                      .build());
      waitForKeyCount.accept(2);
      List<CompletableFuture<?>> contenders = new ArrayList<>();
      for (int index = 2; index < 5; index++) {
        contenders.add(client.getLockClient().lock(name, leaseIds.get(index)));
        waitForKeyCount.accept(index + 1);
      }

      canceled.cancel(true);
      client.getLeaseClient().revoke(leaseIds.get(2)).join();
      assertThatThrownBy(contenders.get(0)::join).hasMessageContaining("session is expired");
      waitForKeyCount.accept(3);
      assertThat(contenders.get(1)).isNotDone();

      client.getLockClient().unlock(heldKey).join();
      assertThat(contenders.get(1)).succeedsWithin(Duration.ofMinutes(1));
      assertThat(contenders.get(2)).isNotDone();
      client.getLeaseClient().revoke(leaseIds.get(3)).join();
      assertThat(contenders.get(2)).succeedsWithin(Duration.ofMinutes(1));
      assertThatThrownBy(client.getLockClient().lock(name, 0)::join)
          .hasMessageContaining("lease not found");
    }
  }

  @Test
  void servesJetcd() {
    try (Client client = Client.builder().endpoints("http://" + address).build()) {
      KV kv = client.getKVClient();
      ByteSequence key = toSequence("jetcd/a");
      long revision = kv.put(key, toSequence("first")).join().getHeader().getRevision();
      Queue<WatchEvent> events = new ConcurrentLinkedQueue<>();
      client
          .getWatchClient()
          .watch(
              toSequence("jetcd/"),
              WatchOption.builder().isPrefix(true).withRevision(revision).build(),
              response -> events.addAll(response.getEvents()));

      BooleanSupplier compareAndSet =
          () ->
              kv.txn()
                  .If(new Cmp(key, Cmp.Op.EQUAL, CmpTarget.modRevision(revision)))
                  .Then(Op.put(key, toSequence("second"), PutOption.DEFAULT))
                  .commit()
                  .join()
                  .isSucceeded();
      assertThat(compareAndSet.getAsBoolean()).isTrue();
      assertThat(compareAndSet.getAsBoolean()).isFalse();
      assertThat(
              kv.get(key, GetOption.builder().withRevision(revision).build())
                  .join()
                  .getKvs()
                  .getFirst()
                  .getValue())
          .isEqualTo(toSequence("first"));
      assertThat(kv.delete(key).join().getDeleted()).isEqualTo(1);

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(events)
                      .map(event -> event.getEventType() + " " + event.getKeyValue().getValue())
                      .containsExactly("PUT first", "PUT second", "DELETE "));
      assertThat(client.getClusterClient().listMember().join().getMembers()).hasSize(3);
      assertThat(client.getMaintenanceClient().statusMember("http://" + address).join().getLeader())
          .isEqualTo(cluster.getStore().waitUntilReady());
      long leaseId = client.getLeaseClient().grant(600).join().getID();
      assertThat(client.getLeaseClient().keepAliveOnce(leaseId).join().getTTL()).isEqualTo(600);
      client.getLeaseClient().revoke(leaseId).join();
      assertThatThrownBy(client.getLeaseClient().keepAliveOnce(leaseId)::join)
          .hasMessageContaining("lease not found");
    }
  }

  @Test
  void servesNpmEtcd3() throws IOException {
    assumeTrue(
        Files.exists(Path.of("../node_modules/etcd3")), "run `npm install` in the repository root");
    assertThat(Programs.runProgram(List.of("node", "src/test/js/etcd3-client.mjs", address), ""))
        .endsWith("passed\n");
  }

  private static ByteSequence toSequence(String text) {
    return ByteSequence.from(text, UTF_8);
  }

  private static String runEtcdctl(String arguments) throws IOException {
    return runEtcdctl(arguments, "");
  }

  private static String runEtcdctl(String arguments, String input) throws IOException {
    return Programs.runProgram(createEtcdctlCommand(arguments), input);
  }

  private static Process startEtcdctl(String arguments) throws IOException {
    return Programs.createProcess(createEtcdctlCommand(arguments)).start();
  }

  private static List<String> createEtcdctlCommand(String arguments) {
    return List.of(
        ("etcdctl --command-timeout=50s --endpoints " + address + " " + arguments).split(" "));
  }
}
