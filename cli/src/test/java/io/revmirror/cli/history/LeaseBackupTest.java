package io.revmirror.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.revmirror.cli.EtcdCalls;
import io.revmirror.client.history.model.BackupSchedule;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.LeaseGrantRequest;
import io.revmirror.etcd.api.LeaseGrpc;
import io.revmirror.etcd.api.LeaseLeasesRequest;
import io.revmirror.etcd.api.LeaseLeasesResponse;
import io.revmirror.etcd.api.LeaseRevokeRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.TxnRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that lost its lease would hold its lock for good. */
class LeaseBackupTest extends BackupFixture {
  @Test
  void snapshotKeepsLeasesWhoseTableExceedsOneMessage() throws IOException {
    grantLease(1);
    TxnRequest.Builder puts = TxnRequest.newBuilder();
    for (int index = 0; index < 200; index++) {
      puts.addSuccessBuilder().setRequestPut(createPut("k".repeat(3000) + index, 1));
    }
    callEtcd(kv -> kv.txn(puts.build()));
    puts.getSuccessBuilderList()
        .forEach(
            put ->
                put.getRequestPutBuilder()
                    .setKey(ByteString.copyFromUtf8("j").concat(put.getRequestPut().getKey())));
    callEtcd(kv -> kv.txn(puts.build()));
    Path file = directory.resolve("snapshot");
    runCommand("backup", file).waitForJson(0);

    restoreCluster(file.toString());

    assertThat(readLeaseIds().values()).hasSize(400).containsOnly(1L);
    revokeLease(1);
    assertThat(readRows()).isEmpty();
  }

  @Test
  void continuousBackupRestoresTheLeasesOfAnyRevision() throws IOException {
    backup.close();
    grantLease(1);
    callEtcd(kv -> kv.put(createPut("in-snapshot", 1)));
    callEtcd(kv -> kv.put(createPut("detached", 1)));
    backupDirectory = directory.resolve("later-backup");
    startBackup(BackupSchedule.DEFAULT);
    waitUntilSaved();
    grantLease(2);
    grantLease(3);
    callEtcd(kv -> kv.put(createPut("in-segment", 2)));
    long revision = commitWrites("", "detached=native");
    revokeLease(2);
    waitUntilSaved();

    restoreCluster(backupDirectory + " --revision=" + revision);

    assertThat(readLeaseIds())
        .isEqualTo(Map.of("in-snapshot", 1L, "in-segment", 2L, "detached", 0L));
    LeaseLeasesResponse leases =
        callEtcd(
            kv ->
                LeaseGrpc.newBlockingStub(kv.getChannel())
                    .leaseLeases(LeaseLeasesRequest.getDefaultInstance()));
    assertThat(leases.getLeasesList())
        .map(LeaseLeasesResponse.Entry::getId)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void rowThatARecoveryRenumbersKeepsItsLease() throws IOException {
    grantLease(1);
    long revision = callEtcd(kv -> kv.put(createPut("lock", 1))).getHeader().getRevision();

    recoverAndCommit(copyDisk(cluster.getDataDirectory(1)));

    assertThat(client.read(view -> view.getRow(ROWS, "lock")).value().orElseThrow().modRevision())
        .isGreaterThan(revision);
    assertThat(readLeaseIds()).containsEntry("lock", 1L);
    revokeLease(1);
    assertThat(readRows()).containsOnlyKeys("key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertMakesNoLeasedRowPermanent(boolean areLeasesInSnapshot) throws IOException {
    grantLease(1);
    grantLease(2);
    for (String key : List.of("deleted", "detached", "replaced")) {
      callEtcd(kv -> kv.put(createPut("ended/" + key, 1)));
      callEtcd(kv -> kv.put(createPut("live/" + key, 2)));
    }
    commitWrites("", "attached=");
    if (areLeasesInSnapshot) {
      backup.close();
      backupDirectory = directory.resolve("later-backup");
      startBackup(BackupSchedule.DEFAULT);
      waitForSnapshot(waitUntilSaved());
    }
    long firstRevision =
        commitWrites(
            "",
            "ended/deleted",
            "ended/detached=",
            "ended/replaced=x",
            "live/deleted",
            "live/detached=",
            "live/replaced=x");
    long lastRevision = callEtcd(kv -> kv.put(createPut("attached", 2))).getHeader().getRevision();
    revokeLease(1);
    grantLease(1);
    waitUntilSaved();
    String revert =
        "revert --from-revision=%d --to-revision=%d".formatted(firstRevision, lastRevision);

    JsonNode result = applyWholePlan(revert).waitForJson(0);

    assertThat(result.get("skipped_keys"))
        .map(JsonNode::asText)
        .containsExactly("ended/deleted", "live/deleted", "live/detached", "live/replaced");
    assertThat(result.get("skipped_causes"))
        .map(JsonNode::asText)
        .containsExactly("EXPIRED", "LEASED", "LEASED", "LEASED");
    assertThat(readLeaseIds())
        .isEqualTo(Map.of("attached", 0L, "live/detached", 0L, "live/replaced", 0L));
    assertThat(runOnBackup(revert).waitForJson(0).get("unchanged_count").asInt()).isEqualTo(3);
  }

  private void grantLease(long leaseId) throws IOException {
    callEtcd(
        kv ->
            LeaseGrpc.newBlockingStub(kv.getChannel())
                .leaseGrant(LeaseGrantRequest.newBuilder().setId(leaseId).setTtl(3600).build()));
  }

  private void revokeLease(long leaseId) throws IOException {
    callEtcd(
        kv ->
            LeaseGrpc.newBlockingStub(kv.getChannel())
                .leaseRevoke(LeaseRevokeRequest.newBuilder().setId(leaseId).build()));
  }

  private static PutRequest createPut(String key, long leaseId) {
    return PutRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)).setLease(leaseId).build();
  }

  private Map<String, Long> readLeaseIds() throws IOException {
    ByteString zero = ByteString.copyFrom(new byte[1]);
    return callEtcd(
            kv -> kv.range(RangeRequest.newBuilder().setKey(zero).setRangeEnd(zero).build()))
        .getKvsList()
        .stream()
        .collect(Collectors.toMap(row -> row.getKey().toStringUtf8(), KeyValue::getLease));
  }

  private <T> T callEtcd(Function<KVGrpc.KVBlockingStub, T> call) throws IOException {
    return EtcdCalls.callNode(cluster.getNode(1), call);
  }
}
