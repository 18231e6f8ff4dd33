package io.revmirror.cli.certs;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.revmirror.cli.Main;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.client.internal.sync.StreamFeed;
import io.revmirror.client.internal.sync.StreamListener;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.etcd.EtcdServer;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.CertificateStatus;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.PemDecoder;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.protocol.security.TlsReloader;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

class CertificateRotationTest {
  private static final Duration VALIDITY = Duration.ofDays(100);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Table<String> TABLE = Table.ofStrings("rows/");

  @TempDir Path directory;
  private CertificateAuthority authority;

  @BeforeEach
  void createAuthority() throws Exception {
    authority = CertificateAuthority.create(directory);
  }

  /** Operators wait for the message "Reloaded" between the steps of replacing an authority. */
  @Test
  void defaultLogLevelIncludesReloads() {
    assertThat(LoggerFactory.getLogger(TlsReloader.class).isInfoEnabled()).isTrue();
  }

  @Test
  void renewalRefusesTheCertificateOfAnotherIdentity() throws Exception {
    TlsConfig files = issueCertificate("app", Role.READER);
    TlsConfig admin = issueCertificate("admin", Role.ADMIN);
    Files.copy(admin.certificateFile(), files.certificateFile(), REPLACE_EXISTING);
    String keyPem = Files.readString(files.keyFile());

    assertThatThrownBy(() -> authority.renewCertificate("app", VALIDITY))
        .hasMessageContaining("has identity 'admin', expected 'app'");
    assertThat(files.keyFile()).hasContent(keyPem);
  }

  @Test
  void failedRenewalNamesTheRenewedCertificates() throws Exception {
    Path firstKeyFile = issueCertificate("first", Role.READER).keyFile();
    Path lastKeyFile = issueCertificate("last", Role.READER).keyFile();
    String firstKeyPem = Files.readString(firstKeyFile);
    String lastKeyPem = Files.readString(lastKeyFile);
    StringWriter text = new StringWriter();
    PrintWriter output = new PrintWriter(text);
    String directoryOption = "--dir=" + directory;

    assertThat(Main.runCommand(output, output, "certs", "renew", directoryOption, "first", "a/b"))
        .isEqualTo(2);
    assertThat(firstKeyFile).hasContent(firstKeyPem);

    assertThat(
            Main.runCommand(
                output, output, "certs", "renew", directoryOption, "first", "absent", "last"))
        .isOne();
    assertThat(text.toString())
        .contains("absent/cert.pem", "(renewed: first; not renewed: absent last)");
    assertThat(firstKeyFile).content().isNotEqualTo(firstKeyPem);
    assertThat(lastKeyFile).hasContent(lastKeyPem);
  }

  @Test
  void leaderWithAnExpiredCertificateTransfersLeadership() throws Exception {
    Map<Integer, NodeConfig> configsById = new HashMap<>();
    AtomicLong clockOffsetMillis = new AtomicLong();
    try (EmbeddedCluster cluster = startThreeNodes(configsById);
        AdminClient admin =
            AdminClient.create(cluster.getEndpoints(), issueCertificate("admin", Role.ADMIN))) {
      cluster.stopNode(3);
      try (Environment environment =
              SystemEnvironment.create(issueCertificate("node-3", Role.NODE));
          StoreNode node =
              StoreNode.start(configsById.get(3), offsetClock(environment, clockOffsetMillis))) {
        admin.transferLeadership(3, TIMEOUT).join();

        clockOffsetMillis.set(VALIDITY.toMillis());

        waitUntil(() -> cluster.getNode(1).isLeader() || cluster.getNode(2).isLeader());
        assertThat(node.getTermination()).isNotDone();
      }
    }
  }

  /** Forwarding fails here because only node 3 serves the etcd API. */
  @ParameterizedTest
  @CsvSource({"500", "60000"})
  void expiredNodeClosesAnEtcdConnectionOnlyIfAnotherNodeLeads(long putTimeoutMillis)
      throws Exception {
    Map<Integer, NodeConfig> configsById = new HashMap<>();
    AtomicLong clockOffsetMillis = new AtomicLong();
    try (EmbeddedCluster cluster = startThreeNodes(configsById)) {
      cluster.stopNode(3);
      try (Environment environment =
              offsetClock(
                  SystemEnvironment.create(issueCertificate("node-3", Role.NODE)),
                  clockOffsetMillis);
          StoreNode node = StoreNode.start(configsById.get(3), environment);
          EtcdServer server =
              EtcdServer.start(
                  new Endpoint("127.0.0.1", 0), node.getService().join(), environment)) {
        ManagedChannel channel = openEtcdChannel(server);
        try {
          waitUntil(() -> node.isReady() && channel.getState(true) == ConnectivityState.READY);
          CompletableFuture<Boolean> disconnection = new CompletableFuture<>();
          channel.notifyWhenStateChanged(
              ConnectivityState.READY, () -> disconnection.complete(true));
          List.of(1, 2).forEach(cluster::stopNode);
          waitUntil(() -> node.getService().join().getTopology().leaderId() == 0);
          clockOffsetMillis.set(VALIDITY.toMillis());

          waitForRefusal(() -> putEtcdKey(channel, TIMEOUT), "no leader");
          assertThat(disconnection).isNotDone();

          cluster.startNode(1);
          cluster.startNode(2);
          waitUntil(
              () ->
                  catchThrowable(() -> putEtcdKey(channel, Duration.ofMillis(putTimeoutMillis)))
                          != null
                      && disconnection.isDone());
        } finally {
          channel.shutdownNow();
        }
      }
    }
  }

  @Test
  void installsOnlyACompleteRenewal() throws Exception {
    TlsConfig files = issueCertificate("old", Role.WRITER);
    TlsConfig renewed = issueCertificate("new", Role.WRITER);
    TlsReloader reloader = new TlsReloader(files);

    Files.writeString(
        files.certificateFile(), Files.readString(renewed.certificateFile()).substring(0, 200));
    assertThat(pollTwice(reloader).warning()).contains("cert.pem", "truncated");
    Files.copy(renewed.certificateFile(), files.certificateFile(), REPLACE_EXISTING);
    reloader.pollFiles();
    assertThat(pollTwice(reloader).warning()).contains("is not the key of");
    Files.delete(files.keyFile());
    assertThat(pollTwice(reloader).identityName()).isEqualTo("old");

    Files.copy(renewed.keyFile(), files.keyFile());
    assertThat(pollTwice(reloader).identityName()).isEqualTo("new");
    assertThat(reloader.getStatus().warning()).isEmpty();
  }

  @Test
  void followsASymbolicLinkButNotToAnUnusableCertificate() throws Exception {
    issueCertificate("old", Role.WRITER);
    issueCertificate("new", Role.WRITER);
    Identity unusable = new Identity("unusable", Role.WRITER, List.of());
    authority.issueCertificate(unusable, List.of(), Duration.ofHours(-1));
    TlsConfig foreign =
        CertificateAuthority.create(directory.resolve("foreign"))
            .issueCertificate(unusable, List.of(), VALIDITY);
    Files.copy(directory.resolve("authority/ca.pem"), foreign.caFile(), REPLACE_EXISTING);
    TlsReloader reloader = new TlsReloader(TlsConfig.ofDirectory(swapLink("old")));

    for (String target : List.of("unusable", "foreign/unusable")) {
      swapLink(target);
      assertThat(pollTwice(reloader).identityName()).isEqualTo("old");
    }
    swapLink("new");
    assertThat(pollTwice(reloader).identityName()).isEqualTo("new");
  }

  @Test
  void nodeKeepsItsCertificateUnlessOtherNodesWouldAcceptTheNewOne() throws Exception {
    TlsConfig original = issueCertificate("node", Role.NODE);
    Files.move(original.keyFile().getParent(), directory.resolve("original"));
    Identity node = new Identity("node", Role.NODE, List.of());
    issueRenamed("host", node, "127.0.0.2");
    issueRenamed("role", new Identity("node", Role.ADMIN, List.of()), "127.0.0.1");
    issueCertificate("name", Role.NODE);
    restrictPurpose(issueRenamed("server", node, "127.0.0.1"), KeyPurposeId.id_kp_serverAuth);
    restrictPurpose(issueRenamed("client", node, "127.0.0.1"), KeyPurposeId.id_kp_clientAuth);
    CertificateAuthority.create(directory.resolve("foreign"))
        .issueCertificate(node, List.of("127.0.0.1"), VALIDITY);
    TlsReloader reloader = new TlsReloader(TlsConfig.ofDirectory(swapLink("original")));
    reloader.setNodeHost("127.0.0.1");
    CertificateStatus initial = reloader.getStatus();

    for (var expected :
        Map.of(
                "host",
                "No subject alternative names matching IP address 127.0.0.1",
                "role",
                "role ADMIN",
                "name",
                "identity 'name'",
                "server",
                "lacks clientAuth",
                "client",
                "TLS server authentication",
                "foreign/node",
                "no loaded authority")
            .entrySet()) {
      swapLink(expected.getKey());
      reloader.pollFiles();
      assertThat(pollTwice(reloader).warning()).contains(expected.getValue());
      assertThat(reloader.getStatus().withoutWarning()).isEqualTo(initial);
    }
    authority.issueCertificate(node, List.of("localhost", "127.0.0.1"), VALIDITY.multipliedBy(3));
    swapLink("node");
    assertThat(pollTwice(reloader).expiry()).isAfter(initial.expiry());
    assertThat(reloader.getStatus().warning()).isEmpty();
  }

  @Test
  void runningNodeReportsACertificateForAnotherHost() throws Exception {
    Identity node = new Identity("node", Role.NODE, List.of());
    issueRenamed("original", node, "127.0.0.1");
    issueRenamed("host", node, "127.0.0.2");
    try (EmbeddedCluster cluster = startCluster(TlsConfig.ofDirectory(swapLink("original")));
        AdminClient admin =
            AdminClient.create(cluster.getEndpoints(), issueCertificate("admin", Role.ADMIN))) {
      swapLink("host");
      waitUntil(
          () ->
              admin
                  .getStatus()
                  .join()
                  .nodes()
                  .getFirst()
                  .detail()
                  .contains("a node at 127.0.0.1 cannot use"));
    }
  }

  @ParameterizedTest
  @CsvSource({"EC,256", "EC,521", "RSA,2048"})
  void readsPkcs8AndTraditionalKeys(String algorithm, int keyBits) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(keyBits);
    PrivateKey key = generator.generateKeyPair().getPrivate();
    Object traditional = key;
    if (algorithm.equals("EC")) {
      PrivateKeyInfo info = PrivateKeyInfo.getInstance(key.getEncoded());
      ECPrivateKey sec1 =
          new ECPrivateKey(
              keyBits,
              ECPrivateKey.getInstance(info.parsePrivateKey()).getKey(),
              info.getPrivateKeyAlgorithm().getParameters());
      traditional = new PemObject("EC PRIVATE KEY", sec1.getEncoded());
      assertThat(readKey(traditional).getEncoded())
          .isEqualTo(new PrivateKeyInfo(info.getPrivateKeyAlgorithm(), sec1).getEncoded());
    } else {
      assertThat(readKey(traditional)).isEqualTo(key);
    }
    assertThat(PemFiles.encodeObject(traditional)).contains("BEGIN " + algorithm + " PRIVATE KEY");
    assertThat(readKey(new JcaPKCS8Generator(key, null))).isEqualTo(key);
  }

  @Test
  void mirrorNamesAnExpiredCertificateAndFollowsRenewalAndAuthorityRemoval() throws Exception {
    TlsConfig node = issueCertificate("node", Role.NODE);
    CertificateAuthority other = CertificateAuthority.create(directory.resolve("other"));
    TlsConfig client =
        other.issueCertificate(
            new Identity("app", Role.WRITER, List.of()), List.of(), Duration.ofHours(-1));
    String nodeAuthority = Files.readString(node.caFile());
    Files.writeString(client.caFile(), nodeAuthority, StandardOpenOption.APPEND);
    Files.copy(client.caFile(), node.caFile(), REPLACE_EXISTING);
    try (EmbeddedCluster cluster = startCluster(node);
        Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).tls(client).start()) {
      waitForRefusal(() -> mirror.read(View::getRevision), "expired at");

      other.renewCertificate("app", VALIDITY);
      waitUntil(() -> mirror.getStatistics().state() == MirrorState.READY);
      mirror.put(TABLE, "key", "value");
      assertThat(mirror.getCertificateExpiry().orElseThrow()).isAfter(Instant.now());

      Files.writeString(node.caFile(), nodeAuthority);
      waitUntil(() -> cluster.getNode(1).getService().join().getConnectionCount() == 0);
    }
  }

  @Test
  void clientAppliesACertificateWithTheSameNameAndExpiry() throws Exception {
    TlsConfig files = issueCertificate("app", Role.WRITER);
    try (EmbeddedCluster cluster = startCluster(issueCertificate("node", Role.NODE));
        Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).tls(files).connect()) {
      mirror.put(TABLE, "key", "value");

      replaceRights(files, Role.READER);

      waitForRefusal(() -> mirror.put(TABLE, "key", "value"), "PERMISSION_DENIED");
    }
  }

  @Test
  void fullMirrorStopsFollowingOnceItsCertificateHasKeyPrefixes() throws Exception {
    TlsConfig files = issueCertificate("app", Role.WRITER);
    try (EmbeddedCluster cluster = startCluster(issueCertificate("node", Role.NODE));
        Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).tls(files).connect()) {
      replaceRights(files, Role.WRITER, "rows/");

      waitForRefusal(() -> mirror.readFresh(View::getRevision), "needs all keys");

      replaceRights(files, Role.WRITER);
      waitUntil(() -> catchThrowable(() -> mirror.readFresh(View::getRevision)) == null);
    }
  }

  @Test
  void clientCommitsAfterItsKeyPrefixesHaveChanged() throws Exception {
    TlsConfig files = issueCertificate("app", Role.WRITER);
    replaceRights(files, Role.WRITER, "rows/");
    Table<String> addedTable = Table.ofStrings("added/");
    try (EmbeddedCluster cluster = startCluster(issueCertificate("node", Role.NODE));
        StoreClient client =
            StoreClient.builder().endpoints(cluster.getEndpoints()).tls(files).connect()) {
      client.put(TABLE, "key", "before");

      replaceRights(files, Role.WRITER, "rows/", "added/");

      waitUntil(() -> catchThrowable(() -> client.put(addedTable, "key", "value")) == null);
      long sessionId = client.put(TABLE, "key", "after").transactionId().sessionId();
      assertThatThrownBy(() -> client.put(Table.ofStrings("other/"), "key", "value"))
          .hasMessageContaining("outside the key prefixes");
      assertThat(client.put(TABLE, "key", "last").transactionId().sessionId()).isEqualTo(sessionId);
    }
  }

  @Test
  void commitsInFlightSucceedDuringAChangeOfKeyPrefixes() throws Exception {
    TlsConfig files = issueCertificate("app", Role.WRITER);
    replaceRights(files, Role.WRITER, "rows/");
    Table<String> addedTable = Table.ofStrings("added/");
    try (EmbeddedCluster cluster = startCluster(issueCertificate("node", Role.NODE));
        StoreClient client =
            StoreClient.builder().endpoints(cluster.getEndpoints()).tls(files).connect();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      replaceRights(files, Role.WRITER, "rows/", "added/");
      Future<?> change =
          executor.submit(
              () -> {
                waitUntil(() -> catchThrowable(() -> client.put(addedTable, "key", "")) == null);
                return null;
              });
      Runnable writer =
          () -> {
            while (!change.isDone()) {
              client.put(TABLE, "key", "value");
            }
          };

      for (Future<?> writes : Stream.generate(() -> executor.submit(writer)).limit(8).toList()) {
        assertThat(writes).succeedsWithin(TIMEOUT.multipliedBy(2));
      }
      assertThat(change).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void revocationEndsConnectionsAndSurvivesCompactionAndRestart() throws Exception {
    TlsConfig writer = issueCertificate("app", Role.WRITER);
    try (EmbeddedCluster cluster = startCluster(issueCertificate("node", Role.NODE));
        AdminClient admin =
            AdminClient.create(cluster.getEndpoints(), issueCertificate("admin", Role.ADMIN));
        Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).tls(writer).connect()) {
      for (String name : List.of("admin", "node")) {
        assertThatThrownBy(admin.revokeIdentity(name, TIMEOUT)::join)
            .hasMessageContaining("belongs to the caller or to a member");
      }
      admin.revokeIdentity("app", TIMEOUT).join();
      waitForRefusal(() -> mirror.readFresh(View::getRevision), "identity 'app' is revoked");

      admin.compact(TIMEOUT).join();
      cluster.stopNode(1);
      cluster.startNode(1);
      cluster.waitUntilReady();
      assertThatThrownBy(Mirror.builder().endpoints(cluster.getEndpoints()).tls(writer)::connect)
          .hasMessageContaining("identity 'app' is revoked");

      admin.reinstateIdentity("app", TIMEOUT).join();
      waitUntil(() -> catchThrowable(() -> mirror.put(TABLE, "key", "value")) == null);
    }
  }

  @Test
  void identityOfAStoppedMemberIsNotRevokedAfterTheOthersRestart() throws Exception {
    Map<Integer, NodeConfig> configsById = new HashMap<>();
    try (EmbeddedCluster cluster = startThreeNodes(configsById);
        AdminClient admin =
            AdminClient.create(cluster.getEndpoints(), issueCertificate("admin", Role.ADMIN))) {
      cluster.stopNode(3);
      try (Environment environment =
              SystemEnvironment.create(issueCertificate("node-3", Role.NODE));
          StoreNode _ = StoreNode.start(configsById.get(3), environment)) {
        admin.waitUntilReady(TIMEOUT).join();
        admin.revokeIdentity("app", TIMEOUT).join();
      }
      List.of(1, 2).forEach(cluster::stopNode);
      cluster.startNode(1);
      cluster.startNode(2);
      admin.waitForLeader(TIMEOUT).join();

      assertThatThrownBy(admin.revokeIdentity("node-3", TIMEOUT)::join)
          .hasMessageContaining("belongs to a member");
      admin.removeMember(3, TIMEOUT).join();
      admin.revokeIdentity("node-3", TIMEOUT).join();
    }
  }

  @Test
  void administrationContinuesBesideANodeWithAnUntrustedCertificate() throws Exception {
    Map<Integer, NodeConfig> configsById = new HashMap<>();
    try (EmbeddedCluster cluster = startThreeNodes(configsById);
        AdminClient admin =
            AdminClient.create(cluster.getEndpoints(), issueCertificate("admin", Role.ADMIN))) {
      cluster.stopNode(3);
      try (Environment environment = SystemEnvironment.create(issueUntrustedNodeCertificate());
          StoreNode _ = StoreNode.start(configsById.get(3), environment)) {
        waitUntil(
            () ->
                admin
                    .getStatus()
                    .join()
                    .nodes()
                    .getLast()
                    .detail()
                    .contains("certificate_unknown"));
        admin.waitForLeader(TIMEOUT).join();
        admin.revokeIdentity("app", TIMEOUT).join();
        admin.removeMember(3, TIMEOUT).join();
      }
    }
  }

  @Test
  void streamOutlastsAnOutageBesideANodeWithAnUntrustedCertificate() throws Exception {
    Map<Integer, NodeConfig> configsById = new HashMap<>();
    TlsConfig files = issueCertificate("app", Role.WRITER);
    try (EmbeddedCluster cluster = startThreeNodes(configsById);
        Mirror mirror = Mirror.builder().endpoints(cluster.getEndpoints()).tls(files).connect();
        Environment streamEnvironment = SystemEnvironment.create(files);
        ChangeStream stream =
            new ChangeStream(
                streamEnvironment, new ClusterSelector(cluster.getEndpoints(), null))) {
      waitUntil(() -> catchThrowable(() -> stream.readCurrentPosition().join()) == null);
      long startRevision = mirror.readFresh(View::getRevision).value();
      AtomicLong revision = new AtomicLong(-1);
      StreamListener listener =
          new StreamListener() {
            @Override
            public void onStart(long afterRevision) {
              revision.set(afterRevision);
            }

            @Override
            public boolean onBatch(ChangeBatch batch) {
              revision.set(batch.getRevision());
              return true;
            }
          };
      try (StreamFeed feed = stream.follow(startRevision, OptionalLong.empty(), listener)) {
        var end = feed.getCompletion();
        waitUntil(() -> revision.get() >= startRevision);
        cluster.stopNode(3);
        try (Environment environment = SystemEnvironment.create(issueUntrustedNodeCertificate());
            StoreNode _ = StoreNode.start(configsById.get(3), environment)) {
          List.of(1, 2).forEach(cluster::stopNode);
          waitForRefusal(() -> mirror.readFresh(View::getRevision), "NO_QUORUM");
          cluster.startNode(1);
          cluster.startNode(2);

          waitUntil(() -> catchThrowable(() -> mirror.put(TABLE, "key", "value")) == null);
          waitUntil(() -> end.isDone() || revision.get() > startRevision);
          assertThat(end).isNotDone();
        }
      }
    }
  }

  @Test
  void mirrorRefusesARevokedPeer() throws Exception {
    Endpoint peerEndpoint;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      peerEndpoint = new Endpoint("127.0.0.1", socket.getLocalPort());
    }
    TlsConfig adminTls = issueCertificate("admin", Role.ADMIN);
    try (EmbeddedCluster cluster = startCluster(issueCertificate("node", Role.NODE));
        AdminClient admin = AdminClient.create(cluster.getEndpoints(), adminTls);
        Environment peer = SystemEnvironment.create(issueCertificate("peer", Role.READER));
        Mirror _ =
            Mirror.builder()
                .endpoints(cluster.getEndpoints())
                .tls(adminTls)
                .peerListenAddress(peerEndpoint.toString())
                .connect()) {
      EventLoop loop = peer.createEventLoop("peer");
      Hello hello =
          new Hello(Hello.MIRROR_PROTOCOL_VERSION, Hello.Kind.MIRROR, new UUID(1, 2), 0, "peer");
      Runnable dial =
          () ->
              RpcConnection.connect(
                      peer.getNetwork(),
                      loop,
                      peerEndpoint,
                      hello,
                      TIMEOUT.toNanos(),
                      RpcListener.NONE)
                  .join()
                  .close();
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(dial::run);
      admin.revokeIdentity("peer", TIMEOUT).join();
      assertThatThrownBy(dial::run)
          .hasMessageMatching(".*(identity 'peer' is revoked|may lack a revocation)");
      waitForRefusal(dial, "identity 'peer' is revoked");

      admin.reinstateIdentity("peer", TIMEOUT).join();
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(dial::run);
    }
  }

  private static void waitForRefusal(Runnable call, String expectedText)
      throws InterruptedException {
    waitUntil(() -> String.valueOf(catchThrowable(call::run)).contains(expectedText));
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(20);
    }
  }

  private ManagedChannel openEtcdChannel(EtcdServer server) throws Exception {
    TlsConfig files = issueCertificate("app", Role.WRITER);
    return Grpc.newChannelBuilderForAddress(
            "127.0.0.1",
            server.getPort(),
            TlsChannelCredentials.newBuilder()
                .trustManager(files.caFile().toFile())
                .keyManager(files.certificateFile().toFile(), files.keyFile().toFile())
                .build())
        .build();
  }

  private static void putEtcdKey(ManagedChannel channel, Duration timeout) {
    var _ =
        KVGrpc.newBlockingStub(channel)
            .withDeadlineAfter(timeout)
            .put(PutRequest.newBuilder().setKey(ByteString.copyFromUtf8("key")).build());
  }

  private static Environment offsetClock(Environment environment, AtomicLong offsetMillis) {
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) ->
                method.getName().equals("currentTimeMillis")
                    ? environment.currentTimeMillis() + offsetMillis.get()
                    : method.invoke(environment, arguments));
  }

  private static CertificateStatus pollTwice(TlsReloader reloader) {
    reloader.pollFiles();
    reloader.pollFiles();
    return reloader.getStatus();
  }

  private EmbeddedCluster startCluster(TlsConfig tls) throws IOException {
    return EmbeddedCluster.start(directory.resolve("store"), 1, tls, UnaryOperator.identity());
  }

  private EmbeddedCluster startThreeNodes(Map<Integer, NodeConfig> configsById) throws Exception {
    return EmbeddedCluster.start(
        directory.resolve("store"),
        3,
        issueCertificate("node", Role.NODE),
        config -> configsById.computeIfAbsent(config.nodeId(), _ -> config));
  }

  private TlsConfig issueUntrustedNodeCertificate() throws Exception {
    return CertificateAuthority.create(directory.resolve("untrusted"))
        .issueCertificate(
            new Identity("node", Role.NODE, List.of()), List.of("127.0.0.1"), VALIDITY);
  }

  private PrivateKey readKey(Object key) throws IOException {
    return PemDecoder.readPrivateKey(
        Files.writeString(directory.resolve("key.pem"), PemFiles.encodeObject(key)));
  }

  private Path swapLink(String target) throws IOException {
    return Files.move(
        Files.createSymbolicLink(directory.resolve("..data_tmp"), Path.of(target)),
        directory.resolve("..data"),
        ATOMIC_MOVE);
  }

  private TlsConfig issueRenamed(String directoryName, Identity identity, String host)
      throws Exception {
    TlsConfig files = authority.issueCertificate(identity, List.of(host), VALIDITY.multipliedBy(2));
    return TlsConfig.ofDirectory(
        Files.move(files.keyFile().getParent(), directory.resolve(directoryName)));
  }

  private void restrictPurpose(TlsConfig files, KeyPurposeId purpose) throws Exception {
    replaceExtension(files, Extension.extendedKeyUsage, new ExtendedKeyUsage(purpose));
  }

  /** Keeps the certificate's name, key and expiry. */
  private void replaceRights(TlsConfig files, Role role, String... keyPrefixes) throws Exception {
    GeneralName[] names =
        CertificateIdentity.toUriNames(new Identity("app", role, List.of(keyPrefixes))).stream()
            .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri))
            .toArray(GeneralName[]::new);
    replaceExtension(files, Extension.subjectAlternativeName, new GeneralNames(names));
  }

  private void replaceExtension(TlsConfig files, ASN1ObjectIdentifier oid, ASN1Encodable value)
      throws Exception {
    X509CertificateHolder template =
        new X509CertificateHolder(
            PemDecoder.readCertificates(files.certificateFile()).getFirst().getEncoded());
    PrivateKey issuerKey = PemDecoder.readPrivateKey(directory.resolve("authority/key.pem"));
    X509CertificateHolder replaced =
        new X509v3CertificateBuilder(template)
            .replaceExtension(oid, false, value)
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    Files.writeString(files.certificateFile(), PemFiles.encodeObject(replaced));
  }

  private TlsConfig issueCertificate(String name, Role role) throws Exception {
    return authority.issueCertificate(
        new Identity(name, role, List.of()), List.of("127.0.0.1"), VALIDITY);
  }
}
