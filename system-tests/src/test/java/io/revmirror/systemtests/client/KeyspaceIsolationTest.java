package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.Zstd;
import io.revmirror.cli.certs.CertificateAuthority;
import io.revmirror.client.ClientBuilder;
import io.revmirror.client.Keyspace;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.ChunkDescriptor;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.protocol.snapshot.AttachmentRequest;
import io.revmirror.protocol.snapshot.ChunkRedirect;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.snapshot.ChunkRequest;
import io.revmirror.protocol.snapshot.ManifestReply;
import io.revmirror.protocol.snapshot.ManifestRequest;
import io.revmirror.protocol.stream.CompressedBatchFrame;
import io.revmirror.protocol.stream.FetchReply;
import io.revmirror.protocol.stream.FetchRequest;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.embedded.EmbeddedCluster;
import io.revmirror.server.stream.ChangeFeed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Captures every message that a certificate for {@code app/} receives. Each other key, value,
 * index, keyspace, identity and reason contains {@link #SECRET}.
 */
class KeyspaceIsolationTest {
  private static final String SECRET = "SECRET";
  private static final String KEYSPACE = "app/own/";
  private static final Scope SCOPE = Scope.of(KEYSPACE);
  private static final List<String> SECRET_PREFIXES =
      List.of(SECRET + "/", "ap" + SECRET + "/", "z" + SECRET + "/");

  @TempDir Path directory;
  private final Queue<Message> receivedMessages = new ConcurrentLinkedQueue<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<Long> secretNumbers = new ArrayList<>();
  private EmbeddedCluster cluster;
  private TlsConfig adminTls;
  private InterceptedEnvironment appEnvironment;
  private StoreClient admin;
  private StoreClient secretWriter;
  private int writeCount;
  private long snapshotRevision;

  @BeforeEach
  void startCluster() throws Exception {
    CertificateAuthority authority = CertificateAuthority.create(directory.resolve("certs"));
    TlsConfig nodeTls = issueCertificate(authority, "node", Role.NODE);
    adminTls = issueCertificate(authority, "admin", Role.ADMIN);
    cluster = addResource(EmbeddedCluster.start(directory, 3, nodeTls, UnaryOperator.identity()));
    cluster.waitUntilReady();
    appEnvironment =
        addResource(
            new InterceptedEnvironment(issueCertificate(authority, "app", Role.WRITER, "app/")));
    appEnvironment.setInterceptor(message -> receivedMessages.add(message) ? message : null);
    admin = addResource(configureBuilder(StoreClient.builder()).tls(adminTls).connect());
    TlsConfig secretTls = issueCertificate(authority, SECRET, Role.ADMIN);
    secretWriter = addResource(configureBuilder(StoreClient.builder()).tls(secretTls).connect());

    createIndex(admin, IndexSpec.of("own", KEYSPACE, IndexField.ofJson("/name")));
    createIndex(secretWriter, IndexSpec.of(SECRET, SECRET + "/", IndexField.ofJson("/name")));
    writeRows(20);
    admin.createKeyspace(KEYSPACE);
    snapshotRevision = secretWriter.createKeyspace(SECRET + "/").revision();
    // Each node must have the last checkpoint, so that all downloads take the same.
    for (Endpoint endpoint : cluster.getEndpoints()) {
      RpcConnection connection = connectToNode(endpoint);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  findErrorCode(connection, new ManifestRequest(snapshotRevision, 0, SCOPE))
                      == null);
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void partialMirrorReceivesNothingOfOtherRows() throws IOException {
    Mirror fullPeer = startFullPeer();
    writeRows(5);
    Mirror mirror =
        addResource(
            createAppBuilder().keyspaces(KEYSPACE).peerListenAddress("127.0.0.1:0").connect());
    createIndex(secretWriter, IndexSpec.of(SECRET + "-wide", "", IndexField.ofJson("/name")));
    createIndex(
        secretWriter, IndexSpec.of(SECRET + "-unique", "", IndexField.ofJson("/id")).asUnique());
    writeRows(60);
    secretWriter.put(TEXT, SECRET + "/unique", "{\"id\":\"taken\"}");
    assertFailsWith(
        ErrorCode.UNIQUE_VIOLATION, () -> mirror.put(TEXT, KEYSPACE + "x", "{\"id\":\"taken\"}"));
    assertFailsWith(ErrorCode.INVALID_VALUE, () -> mirror.put(TEXT, KEYSPACE + "x", "{\"id\":{}}"));
    assertThatThrownBy(() -> mirror.put(TEXT, KEYSPACE + "x", "{\"name\":{}}"))
        .hasMessageContaining("index own cannot interpret");
    commitAfterConflict(mirror);
    mirror.put(TEXT, "app/unmirrored", "{}");
    secretWriter.dropIndex(SECRET + "-wide");
    secretWriter.dropIndex(SECRET);
    secretWriter.deletePrefix(TEXT.toRawKey("z" + SECRET));
    admin.deletePrefix(TEXT.toRawKey("ap"));
    cluster.stopNode(
        await().atMost(TIMEOUT).until(() -> mirror.getStatistics().sourceNodeId(), id -> id > 0));
    cluster.waitUntilReady();
    long revision = admin.put(TEXT, KEYSPACE + "last", "{}").revision();

    assertThat(
            mirror.readAtLeast(revision, view -> view.count(TEXT.selectPrefix(KEYSPACE))).value())
        .isEqualTo(1);
    assertThat(mirror.listKeyspaces().value()).map(Keyspace::prefix).containsExactly(KEYSPACE);
    assertThat(mirror.getStatistics().digestMismatchCount()).isZero();
    assertThat(fullPeer.readFresh(View::getRevision).value()).isEqualTo(revision);
    assertThat(receivedMessages)
        .hasAtLeastOneElementOfType(ChunkReply.class)
        .hasAtLeastOneElementOfType(CompressedBatchFrame.class);
    assertNoSecretReceived();
  }

  @Test
  void requestsBeyondTheCertificateAreDenied() {
    long revision = writeRows(3);
    RpcConnection connection =
        connectToNode(cluster.getEndpoints().get(cluster.waitUntilReady() - 1));
    for (Scope scope : List.of(Scope.ALL, Scope.of("ap"), Scope.of(KEYSPACE, SECRET + "/"))) {
      for (Message request :
          List.of(
              new Subscribe(revision - 1, 0, Subscribe.Mode.WATCH, scope),
              new FetchRequest(revision - 1, scope),
              new Probe(0, "", 0, 0, 0, scope),
              new ManifestRequest(0, 0, scope))) {
        assertThat(findErrorCode(connection, request)).isEqualTo(ErrorCode.PERMISSION_DENIED);
      }
    }
    assertThat(findErrorCode(connection, new ManifestRequest(0, 1, SCOPE)))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(findErrorCode(connection, new Probe(0, "", 0, 0, 0, Scope.of("app/"))))
        .isEqualTo(ErrorCode.KEYSPACE_NOT_FOUND);
    assertThat(((FetchReply) call(connection, new FetchRequest(1, SCOPE))).batches()).isNotEmpty();

    SnapshotManifest manifest =
        SnapshotManifest.decode(
            ((ManifestReply) call(connection, new ManifestRequest(0, 0, SCOPE))).bytes());
    assertThat(findErrorCode(connection, new AttachmentRequest(manifest.revision(), 0, false)))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertServesOnlyChunksOf(manifest, connection);
    assertServesOnlyChunksOf(manifest, connectToFullPeer(manifest));
    assertFailsWith(ErrorCode.PERMISSION_DENIED, () -> createAppBuilder().connect());
    assertNoSecretReceived();
  }

  @Test
  void onlyAnAdminChangesKeyspaces() {
    Mirror mirror = addResource(createAppBuilder().keyspaces(KEYSPACE).connect());

    mirror.createKeyspace(KEYSPACE);
    assertFailsWith(ErrorCode.PERMISSION_DENIED, () -> mirror.createKeyspace("app/new/"));
    assertFailsWith(ErrorCode.PERMISSION_DENIED, () -> mirror.createKeyspace(SECRET + "/"));
    assertFailsWith(ErrorCode.PERMISSION_DENIED, () -> mirror.dropKeyspace(KEYSPACE));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(admin.listKeyspaces().value())
                    .map(Keyspace::subscriberCount)
                    .containsExactly(0, 1));
  }

  /** Every other request, by index or by id, gets the answer for a chunk that does not exist. */
  private void assertServesOnlyChunksOf(SnapshotManifest selection, RpcConnection source) {
    List<Integer> ownIds = selection.keyspaceTable().chunkIds();
    List<Integer> otherIds = new ArrayList<>(readCheckpointChunkIds());
    // The snapshot has rows between and after the keyspaces, and rows and an index in each.
    assertThat(otherIds).hasSize(8).containsAll(ownIds);
    otherIds.removeAll(ownIds);
    otherIds.addAll(List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, Integer.MAX_VALUE));
    IntFunction<ErrorCode> requester =
        id -> findErrorCode(source, new ChunkRequest(selection.revision(), id, 0, true, 0, false));

    assertThat(otherIds).map(requester::apply).containsOnly(ErrorCode.SNAPSHOT_UNAVAILABLE);
    assertThat(requester.apply(ownIds.getFirst())).isNull();
  }

  private List<Integer> readCheckpointChunkIds() {
    InterceptedEnvironment environment = addResource(new InterceptedEnvironment(adminTls));
    RpcConnection connection =
        connect(environment, cluster.getEndpoints().getFirst(), Hello.forClient(null, ""));
    Message reply =
        call(connection, new ManifestRequest(0, 0, Scope.ALL, /* includesLeases= */ true));
    return SnapshotManifest.decode(((ManifestReply) reply).bytes()).keyspaceTable().chunkIds();
  }

  private Mirror startFullPeer() {
    return addResource(
        configureBuilder(Mirror.builder())
            .tls(adminTls)
            .peerListenAddress("127.0.0.1:0")
            .connect());
  }

  /** Starts a mirror that has every chunk, and asks the nodes for its address. */
  private RpcConnection connectToFullPeer(SnapshotManifest manifest) {
    startFullPeer();
    ChunkRequest request =
        new ChunkRequest(manifest.revision(), manifest.getChunkId(0), 0, true, 1, true);
    Endpoint peer =
        cluster.getEndpoints().stream()
            .map(node -> call(connectToNode(node), request))
            .filter(ChunkRedirect.class::isInstance)
            .map(reply -> ((ChunkRedirect) reply).peers().getFirst())
            .findAny()
            .orElseThrow();
    return connect(
        appEnvironment,
        peer,
        new Hello(Hello.MIRROR_PROTOCOL_VERSION, Hello.Kind.MIRROR, manifest.clusterId(), 0, ""));
  }

  private RpcConnection connectToNode(Endpoint node) {
    return connect(appEnvironment, node, Hello.forClient(null, ""));
  }

  private static RpcConnection connect(
      InterceptedEnvironment environment, Endpoint endpoint, Hello hello) {
    return RpcConnection.connect(
            environment.getNetwork(),
            environment.createEventLoop("raw-client"),
            endpoint,
            hello,
            TIMEOUT.toNanos(),
            RpcListener.NONE)
        .join();
  }

  private void commitAfterConflict(Mirror mirror) {
    AtomicInteger attemptCount = new AtomicInteger();
    mirror.write(
        transaction -> {
          long rowCount = transaction.count(TEXT.selectPrefix(KEYSPACE));
          if (attemptCount.incrementAndGet() == 1) {
            CompletableFuture.runAsync(() -> writeRows(1)).join();
          }
          transaction.put(TEXT, KEYSPACE + "count", "{\"count\":" + rowCount + "}");
        });
    assertThat(attemptCount).hasValueGreaterThan(1);
  }

  /**
   * Alternates secret commits with those that write on both sides, and returns the last revision.
   */
  private long writeRows(int count) {
    long revision = 0;
    for (int index = 0; index < count; index++) {
      int number = writeCount++;
      String secretValue = "{\"name\":\"" + SECRET + number + "\"}";
      secretNumbers.add(
          secretWriter
              .write(
                  TransactionOptions.DEFAULT.withReason(SECRET),
                  transaction ->
                      SECRET_PREFIXES.forEach(
                          prefix -> transaction.put(TEXT, prefix + number, secretValue)))
              .transactionId()
              .sessionId());
      String padding = "x".repeat(number % 10 == 0 ? 8000 : 0);
      revision =
          admin
              .write(
                  transaction -> {
                    transaction.put(TEXT, SECRET + "/mixed", secretValue);
                    transaction.put(
                        TEXT, KEYSPACE + number, "{\"name\":\"own\",\"pad\":\"" + padding + "\"}");
                    transaction.delete(TEXT, SECRET + "/absent");
                  })
              .revision();
    }
    return revision;
  }

  private void assertNoSecretReceived() {
    ChangeFeed feed = cluster.getNode(cluster.waitUntilReady()).getService().join().getFeed();
    feed.scan(0, feed.getRevision(), batch -> secretNumbers.add(batch.getHistoryHash())).join();
    String received = decodeReceivedBytes();

    assertThat(received.contains(KEYSPACE + "0")).as("received an own row").isTrue();
    assertThat(
            Pattern.compile("\\p{Print}{0,40}" + SECRET)
                .matcher(received)
                .results()
                .map(MatchResult::group))
        .isEmpty();
    for (long number : secretNumbers) {
      assertThat(received.contains(toText(new ByteWriter().writeLong(number).toByteArray())))
          .as("received the session id or history hash %016x", number)
          .isFalse();
    }
  }

  private String decodeReceivedBytes() {
    ByteWriter bytes = new ByteWriter();
    for (Message message : receivedMessages) {
      message.writeTo(bytes);
      if (message instanceof CompressedBatchFrame frame) {
        frame.batches().stream().map(ChangeBatch::getBytes).forEach(bytes::writeRaw);
      } else if (message instanceof ChunkReply(byte[] chunk)) {
        bytes.writeRaw(Zstd.decompress(chunk, ChunkDescriptor.MAX_CHUNK_BYTES));
      }
    }
    return toText(bytes.toByteArray());
  }

  private static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  private static Message call(RpcConnection connection, Message request) {
    return connection.call(request, TIMEOUT.toNanos()).join();
  }

  /** Returns null if the request succeeds. */
  private static ErrorCode findErrorCode(RpcConnection connection, Message request) {
    return call(connection, request) instanceof Failure failure ? failure.code() : null;
  }

  private MirrorBuilder createAppBuilder() {
    return configureBuilder(Mirror.builder()).provider(new DefaultClientProvider(appEnvironment));
  }

  private <B extends ClientBuilder<B>> B configureBuilder(B builder) {
    return builder
        .endpoints(cluster.getEndpoints())
        .revisionFloor(new RevisionFloor())
        .readTimeout(TIMEOUT)
        .commitTimeout(TIMEOUT);
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  private static void createIndex(StoreClient client, IndexSpec spec) {
    client.createIndex(spec);
    client.waitForIndex(spec.name(), TIMEOUT);
  }

  private static TlsConfig issueCertificate(
      CertificateAuthority authority, String name, Role role, String... keyPrefixes)
      throws Exception {
    return authority.issueCertificate(
        new Identity(name, role, List.of(keyPrefixes)),
        role == Role.NODE ? List.of("127.0.0.1") : List.of(),
        Duration.ofDays(1));
  }
}
