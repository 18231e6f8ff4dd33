package io.revmirror.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.revmirror.cli.CommandRun;
import io.revmirror.cli.certs.CertificateAuthority;
import io.revmirror.cli.monitoring.MonitoringServer;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.api.IndexedPointers;
import io.revmirror.client.internal.transaction.RangeDeletions;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.etcd.EtcdServer;
import io.revmirror.etcd.api.CompactionRequest;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.LeaseGrantRequest;
import io.revmirror.etcd.api.LeaseGrpc;
import io.revmirror.etcd.api.LeaseKeepAliveRequest;
import io.revmirror.etcd.api.LeaseLeasesRequest;
import io.revmirror.etcd.api.LeaseRevokeRequest;
import io.revmirror.etcd.api.LeaseTimeToLiveRequest;
import io.revmirror.etcd.api.LockGrpc;
import io.revmirror.etcd.api.LockRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.UnlockRequest;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.cluster.ForwardedPayload;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.read.CountRequest;
import io.revmirror.protocol.read.IndexedPointer;
import io.revmirror.protocol.read.MultiGetRequest;
import io.revmirror.protocol.read.PreviousRowsRequest;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ScanRequest;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.protocol.snapshot.AttachmentRequest;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.stream.FetchRequest;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks roles and key prefixes on the three ports of a node, with real certificates. */
class AccessControlTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Table<String> INVOICES = Table.ofStrings("invoices/");
  private static final Table<String> SECRETS = Table.ofStrings("secrets/");

  @TempDir static Path directory;
  private static CertificateAuthority authority;
  private static TlsConfig adminTls;
  private static TlsConfig readerTls;
  private static TlsConfig billingTls;
  private static int secretIndexId;
  @AutoClose static EmbeddedCluster cluster;
  @AutoClose static Environment environment;
  @AutoClose static EtcdServer etcdServer;
  @AutoClose static MonitoringServer monitoringServer;

  @BeforeAll
  static void startNode() throws Exception {
    authority = CertificateAuthority.create(directory.resolve("certs"));
    TlsConfig nodeTls = issueCertificate("node", Role.NODE);
    adminTls = issueCertificate("admin", Role.ADMIN);
    readerTls = issueCertificate("reader", Role.READER);
    billingTls = issueCertificate("billing", Role.WRITER, "invoices/");

    cluster = EmbeddedCluster.start(directory, 1, nodeTls, UnaryOperator.identity());
    environment = SystemEnvironment.create(nodeTls);
    etcdServer =
        EtcdServer.start(
            new Endpoint(HOST, 0), cluster.getNode(1).getService().join(), environment);
    monitoringServer =
        MonitoringServer.start(
            new Endpoint(HOST, 0), cluster.getNode(1), cluster.getEndpoints(), environment);
    try (StoreClient admin = connectClient(adminTls)) {
      for (String name : List.of("secrets", "invoices")) {
        admin.createIndex(
            IndexSpec.of(name, name + "/", IndexField.ofKeySegment(0, FieldType.STRING)));
        admin.waitForIndex(name, TIMEOUT);
      }
      admin.put(SECRETS, "key", "secret");
      secretIndexId = admin.read(View::listIndexes).value().getFirst().id();
    }
  }

  @Test
  void readerCanMirrorButNotWriteOrOperate() {
    try (Mirror mirror =
            Mirror.builder().endpoints(cluster.getEndpoints()).tls(readerTls).connect();
        AdminClient admin = AdminClient.create(cluster.getEndpoints(), readerTls)) {
      assertThat(mirror.readFresh(view -> view.get(SECRETS, "key")).value()).contains("secret");
      assertThat(admin.getStatus().join().findLeader()).isPresent();
      assertDenied(() -> mirror.put(SECRETS, "key", "changed"));
      assertDenied(admin.compact(TIMEOUT)::join);
    }
  }

  @Test
  void feedOfALimitedCertificateNeedsItsKeyspace() throws Exception {
    try (StoreClient admin = connectClient(adminTls);
        StoreClient checker = connectClient(issueCertificate("checker", Role.READER, "feed/"))) {
      admin.createKeyspace("feed/");
      admin.waitForKeyspace("feed/", TIMEOUT);
      Table<String> table = Table.ofStrings("feed/");
      FeedOptions options =
          FeedOptions.DEFAULT.withStartAfter(admin.put(table, "1", "old").revision());
      admin.write(
          transaction -> {
            transaction.put(table, "1", "new");
            transaction.put(Table.ofStrings("unfed/"), "1", "hidden");
          });

      assertDenied(() -> checker.subscribe(options.withKeyPrefix("feed/")).pollCommit(TIMEOUT));
      assertThat(
              checker
                  .subscribe(options.withKeyspaces("feed/"))
                  .pollCommit(TIMEOUT)
                  .orElseThrow()
                  .getChanges(Table.RAW))
          .map(change -> new String(change.getPreviousRow().orElseThrow().value(), UTF_8))
          .containsExactly("old");
      admin.dropKeyspace("feed/");
    }
  }

  @Test
  void leaseBelongsToTheKeyPrefixesOfItsGrant() throws Exception {
    List<ManagedChannel> channels = new ArrayList<>();
    for (TlsConfig tls : List.of(adminTls, billingTls, readerTls)) {
      channels.add(openChannel(tls));
    }
    LeaseGrpc.LeaseBlockingStub admin = LeaseGrpc.newBlockingStub(channels.get(0));
    LeaseGrpc.LeaseBlockingStub billing = LeaseGrpc.newBlockingStub(channels.get(1));
    LeaseGrpc.LeaseBlockingStub reader = LeaseGrpc.newBlockingStub(channels.get(2));
    LeaseGrantRequest grant = LeaseGrantRequest.newBuilder().setTtl(600).build();
    try {
      long adminId = admin.leaseGrant(grant).getId();
      long billingId = billing.leaseGrant(grant).getId();
      PutRequest.Builder put =
          PutRequest.newBuilder().setKey(ByteString.copyFromUtf8("invoices/lock"));
      var _ = KVGrpc.newBlockingStub(channels.get(1)).put(put.setLease(billingId).build());
      var _ =
          KVGrpc.newBlockingStub(channels.get(0))
              .put(put.clone().setKey(ByteString.copyFromUtf8("locks/hidden")).build());
      LeaseTimeToLiveRequest.Builder query = LeaseTimeToLiveRequest.newBuilder().setKeys(true);

      assertThat(billing.leaseLeases(LeaseLeasesRequest.getDefaultInstance()).getLeasesCount())
          .isOne();
      assertThat(billing.leaseTimeToLive(query.setId(billingId).build()).getKeysList())
          .containsExactly(put.getKey());
      assertThat(reader.leaseTimeToLive(query.build()).getKeysCount()).isEqualTo(2);
      LeaseRevokeRequest.Builder revoke = LeaseRevokeRequest.newBuilder().setId(adminId);
      assertThat(
              List.<ThrowingCallable>of(
                  () -> reader.leaseGrant(grant),
                  () ->
                      LockGrpc.newBlockingStub(channels.get(1))
                          .lock(
                              LockRequest.newBuilder()
                                  .setName(ByteString.copyFromUtf8("secrets"))
                                  .setLease(billingId)
                                  .build()),
                  () ->
                      LockGrpc.newBlockingStub(channels.get(2))
                          .unlock(UnlockRequest.newBuilder().setKey(put.getKey()).build()),
                  () -> reader.leaseRevoke(revoke.build()),
                  () -> billing.leaseRevoke(revoke.build()),
                  () -> billing.leaseTimeToLive(query.setId(adminId).build()),
                  () -> renewLease(channels.get(1), adminId),
                  () -> renewLease(channels.get(2), adminId),
                  () -> KVGrpc.newBlockingStub(channels.get(1)).put(put.setLease(adminId).build())))
          .allSatisfy(call -> assertThatThrownBy(call).hasMessageContaining("PERMISSION_DENIED"));
      renewLease(channels.get(1), billingId);
      var _ = admin.leaseRevoke(revoke.build());
      var _ = billing.leaseRevoke(revoke.setId(billingId).build());
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
    }
  }

  @Test
  void certificateStatusShowsWhetherIndexesMayBeHidden() {
    try (Environment billing = SystemEnvironment.create(billingTls)) {
      assertThat(billing.getCertificateStatus().orElseThrow().hasKeyPrefixes()).isTrue();
    }
    assertThat(environment.getCertificateStatus().orElseThrow().hasKeyPrefixes()).isFalse();
  }

  @Test
  void commitsRecordTheirOriginOnEveryInterface() throws IOException {
    List<CommitOrigin> origins = new CopyOnWriteArrayList<>();
    TransactionOptions options = TransactionOptions.DEFAULT.withReason("ticket é");
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("revmirror-reason", Metadata.ASCII_STRING_MARSHALLER), "nightly");
    ManagedChannel channel = openChannel(billingTls);
    Instant start = Instant.now();
    try (Mirror mirror =
            Mirror.builder().endpoints(cluster.getEndpoints()).tls(adminTls).connect();
        StoreClient billing = connectClient(billingTls)) {
      mirror.readFresh(View::getRevision);
      mirror.addListener(
          new ChangeListener() {
            @Override
            public void onCommit(CommitEvent event) {
              origins.add(event.getOrigin().orElseThrow());
            }

            @Override
            public void onReload(long revision) {}
          });
      mirror.put(INVOICES, "origin-1", "value");
      billing.write(options, transaction -> transaction.put(INVOICES, "origin-2", "value"));
      try (BulkWriter writer = billing.openBulkWriter(options)) {
        writer.put(INVOICES, "origin-3", "value");
      }
      var _ =
          KVGrpc.newBlockingStub(channel)
              .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
              .put(
                  PutRequest.newBuilder()
                      .setKey(ByteString.copyFromUtf8("invoices/origin-4"))
                      .build());
      billing.deletePrefix(options, Keys.fromString("invoices/origin-"), _ -> {});
      await().atMost(TIMEOUT).until(() -> origins.size() >= 5);
    } finally {
      channel.shutdownNow();
    }

    assertThat(origins)
        .map(origin -> origin.identity() + ":" + origin.reason())
        .containsExactly(
            "admin:",
            "billing:ticket é",
            "billing:ticket é",
            "billing:nightly",
            "billing:ticket é");
    assertThat(origins)
        .allSatisfy(
            origin -> assertThat(origin.time()).isBetween(start.minusMillis(1), Instant.now()));
    assertThatThrownBy(() -> options.withReason("é".repeat(129))).hasMessageContaining("256 bytes");
  }

  @Test
  void writerCanDeclareOnlyAnExistingReadableIndex() {
    IndexField field = IndexField.ofKeySegment(0, FieldType.STRING);
    IndexSpec existing = IndexSpec.of("invoices", "invoices/", field);
    try (StoreClient billing = connectClient(billingTls)) {
      assertThat(billing.createIndex(existing).transactionId()).isEqualTo(TransactionId.NONE);

      assertDenied(() -> billing.createIndex(existing.asUnique()));
      assertDenied(() -> billing.createIndex(IndexSpec.of("new", "invoices/", field)));
      assertDenied(() -> billing.createIndex(IndexSpec.of("secrets", "secrets/", field)));
    }
  }

  @Test
  void etcdRefusalDoesNotNameAWiderIndex() throws Exception {
    ManagedChannel channel = openChannel(issueCertificate("tenant", Role.WRITER, "badges/eu/"));
    PutRequest put =
        PutRequest.newBuilder()
            .setKey(ByteString.copyFromUtf8("badges/eu/1"))
            .setValue(ByteString.copyFromUtf8("not JSON"))
            .build();
    try (StoreClient admin = connectClient(adminTls)) {
      admin.createIndex(IndexSpec.of("by_holder", "badges/", IndexField.ofJson("/holder")));
      admin.waitForIndex("by_holder", TIMEOUT);

      assertThatThrownBy(() -> KVGrpc.newBlockingStub(channel).put(put))
          .hasMessageContaining("index (name withheld) cannot interpret key badges/eu/1");
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void importChecksNamesAgainstAnIndexWiderThanItsPrefix() throws Exception {
    TlsConfig writerTls = issueCertificate("importer", Role.WRITER, "grants/eu/");
    Path file = Files.writeString(directory.resolve("grants.csv"), "id,User\n17,ann\n");
    Object[] arguments = {
      "import",
      file,
      "--key-field=id",
      "--prefix=grants/eu/",
      "--tls-dir=" + writerTls.certificateFile().getParent()
    };
    try (StoreClient admin = connectClient(adminTls)) {
      admin.createIndex(IndexSpec.of("by_user", "grants/", IndexField.ofJson("/user")));
      admin.waitForIndex("by_user", TIMEOUT);

      assertThat(CommandRun.start(cluster.getEndpoints(), arguments).waitForError())
          .contains("'User' would not be indexed", "0 rows saved");

      Files.writeString(file, "id,user\n17,ann\n");
      CommandRun.start(cluster.getEndpoints(), arguments).waitForOutput();
      assertThat(admin.readFresh(view -> view.count(Table.RAW.getIndex("by_user"), "ann")).value())
          .isOne();
    }
  }

  @Test
  void importChecksNestedNamesThatAppearInLaterRows() throws Exception {
    TlsConfig writerTls = issueCertificate("nested-importer", Role.WRITER, "teams/eu/");
    Path file =
        Files.writeString(
            directory.resolve("teams.jsonl"),
            """
            {"key":"1","ID":"a","name":"x"}
            {"key":"2","members":[{"role":"b"}]}
            {"key":"3","members":[{"ID":"c"}]}
            """);
    try (StoreClient admin = connectClient(adminTls)) {
      for (IndexSpec index :
          List.of(
              IndexSpec.of("by_member", "teams/", IndexField.ofJson("/members/0/id")),
              IndexSpec.of("by_team_name", "teams/", IndexField.ofJson("/name")),
              IndexSpec.of("by_eu_team_name", "teams/eu/", IndexField.ofJson("/Name")))) {
        admin.createIndex(index);
        admin.waitForIndex(index.name(), TIMEOUT);
      }

      assertThat(
              CommandRun.start(
                      cluster.getEndpoints(),
                      "import",
                      file,
                      "--key-field=key",
                      "--prefix=teams/eu/",
                      "--tls-dir=" + writerTls.certificateFile().getParent())
                  .waitForError())
          .contains("line 3: 'ID' would not be indexed", "2 rows saved");
    }
  }

  @Test
  void hiddenIndexConfirmsOnlyNamesThatItsWriterSends() throws Exception {
    try (StoreClient admin = connectClient(adminTls);
        StoreClient writer = connectClient(issueCertificate("eu-writer", Role.WRITER, "cars/eu/"));
        StoreClient reader =
            connectClient(issueCertificate("eu-reader", Role.READER, "cars/eu/"))) {
      admin.createIndex(IndexSpec.of("by_plate", "cars/", IndexField.ofJson("/plate")));
      admin.createIndex(IndexSpec.of("by_state", "cars/us/", IndexField.ofJson("/state")));
      admin.createIndex(IndexSpec.of("by_driver", "cars/", IndexField.ofJson("/drivers/0/Id")));
      admin.waitForIndex("by_driver", TIMEOUT);
      admin.waitForIndex("by_plate", TIMEOUT);
      admin.waitForIndex("by_state", TIMEOUT);

      assertThat(IndexedPointers.readPointers(writer, List.of("state", "id")))
          .map(indexed -> new String(indexed.keyPrefix(), UTF_8) + ":" + indexed.pointer())
          .containsExactly("cars/eu/:");
      assertThat(IndexedPointers.readPointers(writer, List.of("plate", "drivers")))
          .map(IndexedPointer::pointer)
          .containsExactly("/drivers", "/plate");
      assertThat(IndexedPointers.readPointers(reader, List.of("plate"))).isEmpty();
      assertThat(writer.read(View::listIndexes).value()).isEmpty();
    }
  }

  @Test
  void prefixesLimitWritesReadsAndGuards() {
    try (StoreClient billing = connectClient(billingTls)) {
      billing.write(
          transaction ->
              transaction.put(
                  INVOICES, "1", "count " + transaction.count(INVOICES.getIndex("invoices"), "1")));
      assertThat(billing.read(view -> view.get(INVOICES, "1")).value()).contains("count 0");

      billing.waitForPropagation(billing.read(View::getRevision).revision());

      assertDenied(() -> billing.put(SECRETS, "key", "changed"));
      assertDenied(() -> billing.delete(SECRETS, "key"));
      assertDenied(() -> billing.write(txn -> txn.patch(SECRETS, "key", "{}")));
      assertDenied(() -> billing.write(txn -> txn.addToSet(SECRETS, "key", "/a", 1)));
      assertDenied(() -> billing.write(txn -> txn.removeFromSet(SECRETS, "key", "/a", 1)));
      assertDenied(() -> billing.write(txn -> txn.requireValue(SECRETS, "key", "/a", 1)));
      assertDenied(
          () -> billing.write(txn -> ((RangeDeletions) txn).deleteAbsentKeys(KeyRange.ALL)));
      assertDenied(() -> billing.dropIndex("invoices"));
      assertDenied(() -> billing.read(view -> view.get(SECRETS, "key")));
      assertDenied(() -> billing.read(view -> view.count(Table.RAW.selectPrefix("invoices"))));
      assertDenied(
          () ->
              billing.write(
                  transaction -> {
                    transaction.requireAbsent(SECRETS, "key");
                    transaction.put(INVOICES, "2", "");
                  }));
      assertThat(billing.read(View::listIndexes).value())
          .map(index -> index.spec().name())
          .containsExactly("invoices");
    }
  }

  @Test
  void nodeChecksRequestsThatTheClientLibraryWouldNotSend() {
    List<Write> allowedWrites = List.of(new Write.Delete(INVOICES.toRawKey("1")));
    TransactionId id = new TransactionId(1, 1);
    List<Message> requests =
        List.of(
            new Subscribe(1, 0, Subscribe.Mode.REPLICA),
            new Probe(0, "", 0, 0),
            new FetchRequest(1, Scope.of("secrets/")),
            new ManifestRequest(0, 0),
            new ManifestRequest(0, 0, Scope.of("invoices/"), true),
            new AttachmentRequest(1, 0, true),
            new StatusRequest(),
            new ScanRequest(1, secretIndexId, KeyRange.ALL, false, 1, false),
            new CountRequest(1, secretIndexId, KeyRange.ALL),
            new MultiGetRequest(1, List.of(INVOICES.toRawKey("1"), Keys.fromString("secrets/1"))),
            new PreviousRowsRequest(
                1,
                List.of(
                    new PreviousRowsRequest.Change(2, INVOICES.toRawKey("1")),
                    new PreviousRowsRequest.Change(2, SECRETS.toRawKey("key")))),
            new CommitRequest(
                id,
                0,
                List.of(),
                1,
                List.of(),
                List.of(new ReadRange(ReadRange.getUpdateSpace(secretIndexId), KeyRange.ALL)),
                List.of(),
                allowedWrites,
                Conflict.NO_GRANT,
                false,
                RetryTiming.UNKNOWN,
                "",
                null),
            new CommitRequest(
                id,
                0,
                List.of(),
                1,
                List.of(SECRETS.toRawKey("key")),
                List.of(),
                List.of(),
                allowedWrites,
                Conflict.NO_GRANT,
                false,
                RetryTiming.UNKNOWN,
                "",
                null),
            new CommitRequest(
                id,
                0,
                List.of(),
                1,
                List.of(),
                List.of(new ReadRange(secretIndexId, KeyRange.ALL)),
                List.of(),
                allowedWrites,
                Conflict.NO_GRANT,
                false,
                RetryTiming.UNKNOWN,
                "",
                null),
            new CommitRequest(
                id,
                0,
                List.of(),
                1,
                List.of(),
                List.of(),
                List.of(new Guard.IndexCountAtMost(secretIndexId, KeyRange.ALL, 0)),
                allowedWrites,
                Conflict.NO_GRANT,
                false,
                RetryTiming.UNKNOWN,
                "",
                null));
    Hello hello = Hello.forClient(null, "");
    requests.forEach(request -> assertDenied(() -> sendRequest(billingTls, hello, request)));

    assertDenied(
        () ->
            sendRequest(
                readerTls,
                hello,
                new CommitRequest(
                    id,
                    0,
                    List.of(),
                    1,
                    List.of(),
                    List.of(),
                    List.of(),
                    allowedWrites,
                    Conflict.NO_GRANT,
                    false,
                    RetryTiming.UNKNOWN,
                    "",
                    null)));
    assertDenied(
        () ->
            sendRequest(
                adminTls,
                hello,
                new ForwardedPayload(new byte[0], new ForwardedPayload.Token(0, 0), false)));
    assertDenied(
        () ->
            sendRequest(
                adminTls,
                Hello.forPeer(cluster.getNode(1).getStatus().join().clusterId(), 2),
                new StatusRequest()));
  }

  @Test
  void sessionBelongsToTheRoleAndPrefixesThatOpenedIt() throws Exception {
    try (StoreClient admin = connectClient(adminTls);
        StoreClient billing = connectClient(billingTls);
        StoreClient renewed =
            connectClient(issueCertificate("billing-2", Role.WRITER, "invoices/"))) {
      TransactionId adminId = admin.delete(SECRETS, "absent").transactionId();
      TransactionId nextId = new TransactionId(adminId.sessionId(), adminId.sequence() + 1);
      List<Write> writes = List.of(new Write.Delete(INVOICES.toRawKey("absent")));
      CommitRequest commit =
          new CommitRequest(
              nextId,
              0,
              List.of(),
              1,
              List.of(),
              List.of(),
              List.of(),
              writes,
              Conflict.NO_GRANT,
              false,
              RetryTiming.UNKNOWN,
              "",
              null);
      assertDenied(() -> sendRequest(billingTls, Hello.forClient(null, ""), commit));
      assertDenied(() -> billing.resolveCommit(nextId));
      assertThat(admin.delete(SECRETS, "absent").transactionId()).isEqualTo(nextId);

      TransactionId billingId = billing.delete(INVOICES, "absent").transactionId();
      assertThat(renewed.resolveCommit(billingId).committed()).isTrue();
      assertThat(admin.resolveCommit(billingId).committed()).isTrue();
    }
  }

  @Test
  void etcdPortAppliesTheSameRoles() throws Exception {
    ManagedChannel billingChannel = openChannel(billingTls);
    ManagedChannel readerChannel = openChannel(readerTls);
    try {
      KVGrpc.KVBlockingStub billing = KVGrpc.newBlockingStub(billingChannel);
      ByteString secretKey = ByteString.copyFromUtf8("secrets/key");
      PutRequest put =
          PutRequest.newBuilder().setKey(ByteString.copyFromUtf8("invoices/etcd")).build();
      assertThat(billing.put(put).getHeader().getRevision()).isPositive();

      TxnRequest.Builder nestedComparison = TxnRequest.newBuilder();
      nestedComparison
          .addFailureBuilder()
          .getRequestTxnBuilder()
          .addCompareBuilder()
          .setKey(secretKey);
      List<ThrowingCallable> calls =
          List.of(
              () -> KVGrpc.newBlockingStub(readerChannel).put(put),
              () -> billing.put(put.toBuilder().setKey(secretKey).build()),
              () -> billing.range(RangeRequest.newBuilder().setKey(secretKey).build()),
              () ->
                  billing.deleteRange(
                      DeleteRangeRequest.newBuilder()
                          .setKey(put.getKey())
                          .setRangeEnd(ByteString.copyFromUtf8("\0"))
                          .build()),
              () -> billing.txn(nestedComparison.build()),
              () -> billing.compact(CompactionRequest.newBuilder().setRevision(1).build()));
      calls.forEach(
          call ->
              assertThatThrownBy(call)
                  .hasMessage("PERMISSION_DENIED: etcdserver: permission denied"));

      BlockingClientCall<WatchRequest, WatchResponse> watch =
          WatchGrpc.newBlockingV2Stub(billingChannel).watch();
      watch.write(
          WatchRequest.newBuilder()
              .setCreateRequest(WatchCreateRequest.newBuilder().setKey(secretKey))
              .build());
      assertThat(watch.read(1, MINUTES).getCancelReason())
          .isEqualTo("etcdserver: permission denied");
    } finally {
      billingChannel.shutdownNow();
      readerChannel.shutdownNow();
    }
  }

  @Test
  void monitoringPortAppliesTheSameRoles() throws Exception {
    assertThat(getHttpStatus(billingTls.createClientContextBuilder(), "/readyz")).isEqualTo(200);
    for (String path : List.of("/", "/status.json", "/metrics")) {
      assertThat(getHttpStatus(readerTls.createClientContextBuilder(), path)).isEqualTo(200);
      assertThat(getHttpStatus(billingTls.createClientContextBuilder(), path)).isEqualTo(403);
    }
    SslContextBuilder withoutCertificate =
        SslContextBuilder.forClient().trustManager(readerTls.caFile().toFile());
    for (String path : List.of("/healthz", "/readyz")) {
      assertThat(getHttpStatus(withoutCertificate, path)).isEqualTo(200);
    }
    for (String path : List.of("/", "/status.json", "/metrics", "/status.js")) {
      assertThat(getHttpStatus(withoutCertificate, path)).isEqualTo(403);
    }
  }

  /** A recovery restarts the monitoring server, and each feed has an environment of its own. */
  @Test
  void componentsThatStartBesideInvalidFilesUseTheLoadedCertificate() throws Exception {
    TlsConfig tls = issueCertificate("renewed", Role.ADMIN);
    try (StoreClient client = connectClient(tls);
        Environment loaded = SystemEnvironment.create(tls)) {
      Files.writeString(tls.certificateFile(), "half of a certificate");

      assertThatCode(
              () -> {
                client.subscribe(FeedOptions.DEFAULT).close();
                MonitoringServer.start(
                        new Endpoint(HOST, 0), cluster.getNode(1), cluster.getEndpoints(), loaded)
                    .close();
              })
          .doesNotThrowAnyException();
    }
  }

  @Test
  void connectionsEndWhenTheCertificateExpires() throws Exception {
    TlsConfig tls =
        authority.issueCertificate(
            new Identity("temporary", Role.READER, List.of()), List.of(), Duration.ofSeconds(12));
    ManagedChannel channel = openChannel(tls);
    try (Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).tls(tls).connect()) {
      BlockingClientCall<WatchRequest, WatchResponse> watch =
          WatchGrpc.newBlockingV2Stub(channel).watch();
      assertThatThrownBy(() -> watch.read(1, MINUTES)).hasMessageStartingWith("UNAVAILABLE");
      await().atMost(TIMEOUT).until(() -> channel.getState(false) != ConnectivityState.READY);
      await().atMost(TIMEOUT).until(() -> mirror.getStatistics().state() == MirrorState.STALE);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void etcdConnectionOfARevokedIdentityEndsAfterTheRefusal() throws Exception {
    ManagedChannel channel = openChannel(issueCertificate("revoked", Role.READER));
    RangeRequest range = RangeRequest.newBuilder().setKey(ByteString.copyFromUtf8("a")).build();
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), adminTls)) {
      assertThat(KVGrpc.newBlockingStub(channel).range(range).hasHeader()).isTrue();
      admin.revokeIdentity("revoked", TIMEOUT).join();
      assertThatThrownBy(() -> KVGrpc.newBlockingStub(channel).range(range))
          .hasMessageStartingWith("UNAUTHENTICATED");
      await().atMost(TIMEOUT).until(() -> channel.getState(false) != ConnectivityState.READY);
    } finally {
      channel.shutdownNow();
    }
  }

  private static TlsConfig issueCertificate(String name, Role role, String... keyPrefixes)
      throws Exception {
    return authority.issueCertificate(
        new Identity(name, role, List.of(keyPrefixes)),
        role == Role.NODE ? List.of(HOST) : List.of(),
        Duration.ofDays(1));
  }

  private static StoreClient connectClient(TlsConfig tls) {
    return StoreClient.builder().endpoints(cluster.getEndpoints()).tls(tls).connect();
  }

  private static void sendRequest(TlsConfig tls, Hello hello, Message request) {
    try (Environment client = SystemEnvironment.create(tls)) {
      RpcConnection.connect(
              client.getNetwork(),
              client.createEventLoop("raw-client"),
              cluster.getEndpoints().getFirst(),
              hello,
              TIMEOUT.toNanos(),
              RpcListener.NONE)
          .join()
          .call(request, Success.class, TIMEOUT.toNanos())
          .join();
    } catch (CompletionException e) {
      throw Failures.fromRpc(RpcException.from(e));
    }
  }

  private static ManagedChannel openChannel(TlsConfig tls) throws IOException {
    return Grpc.newChannelBuilderForAddress(
            HOST,
            etcdServer.getPort(),
            TlsChannelCredentials.newBuilder()
                .trustManager(tls.caFile().toFile())
                .keyManager(tls.certificateFile().toFile(), tls.keyFile().toFile())
                .build())
        .build();
  }

  private static int getHttpStatus(SslContextBuilder tls, String path)
      throws IOException, InterruptedException {
    return getHttpStatus(monitoringServer, tls, path);
  }

  static int getHttpStatus(MonitoringServer server, SslContextBuilder tls, String path)
      throws IOException, InterruptedException {
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(((JdkSslContext) tls.sslProvider(SslProvider.JDK).build()).context())
            .build()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create("https://" + HOST + ":" + server.getPort() + path))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static void renewLease(ManagedChannel channel, long leaseId) throws Exception {
    var call = LeaseGrpc.newBlockingV2Stub(channel).leaseKeepAlive();
    call.write(LeaseKeepAliveRequest.newBuilder().setId(leaseId).build());
    assertThat(call.read().getTtl()).isPositive();
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call)
        .extracting(Futures::unwrapFailure)
        .isInstanceOfSatisfying(
            RevmirrorException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
  }
}
