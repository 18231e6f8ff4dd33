package io.revmirror.cli.certs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.revmirror.engine.disk.LocalDisk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.StoreNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MutualTlsTest {
  private static final Identity NODE = new Identity("node-1", Role.NODE, List.of());
  private static final Identity WRITER = new Identity("job", Role.WRITER, List.of("a b/+%é", "c/"));
  private static final List<String> LOOPBACK = List.of("127.0.0.1");
  private static final Duration VALIDITY = Duration.ofDays(1);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(60);

  @TempDir Path directory;
  private final List<Environment> environments = new ArrayList<>();
  private final List<Identity> acceptedIdentities = new CopyOnWriteArrayList<>();
  private CertificateAuthority authority;

  @BeforeEach
  void createAuthority() throws Exception {
    authority = CertificateAuthority.create(directory);
  }

  @AfterEach
  void closeEnvironments() {
    environments.forEach(Environment::close);
  }

  @Test
  void carriesTheIdentityAndLargeFrames() throws Exception {
    Endpoint server = startServer(authority.issueCertificate(NODE, LOOPBACK, VALIDITY));
    RpcConnection connection = connectTo(server, issueWriter(authority)).join();
    assertThat(acceptedIdentities).containsExactly(WRITER);
    Message message = new Failure(ErrorCode.STALE, "x".repeat(3 << 20));
    assertThat(connection.call(message, TIMEOUT_NANOS).join()).isEqualTo(message);
  }

  @Test
  void connectionWithoutUnsentBytesMovesRepeatedlyBetweenLargeFrames() throws Exception {
    Environment environment =
        createEnvironment(authority.issueCertificate(NODE, LOOPBACK, VALIDITY));
    List<EventLoop> loops =
        List.of(environment.createEventLoop("first"), environment.createEventLoop("second"));
    AtomicInteger moveCount = new AtomicInteger();
    ConnectionHandler movingEcho =
        new ConnectionHandler() {
          @Override
          public void onMessage(Connection connection, long requestId, Message message) {
            if (!connection.hasUnsentBytes()) {
              connection.moveTo(loops.get(moveCount.incrementAndGet() % 2), this);
            }
            connection.send(requestId, message);
          }
        };
    RpcConnection connection =
        connectTo(startServer(environment, loops.getFirst(), movingEcho), issueWriter(authority))
            .join();

    SplittableRandom random = new SplittableRandom(1);
    while (moveCount.get() < 100) {
      List<Failure> messages =
          random
              .ints(4, 0, 19)
              .mapToObj(exponent -> new Failure(ErrorCode.STALE, "x".repeat(1 << exponent)))
              .toList();
      var replies = messages.stream().map(sent -> connection.call(sent, TIMEOUT_NANOS)).toList();
      assertThat(replies.stream().map(CompletableFuture::join).toList()).isEqualTo(messages);
    }
  }

  @Test
  void refusesAServerWithAnotherHostName() throws Exception {
    Endpoint server =
        startServer(authority.issueCertificate(NODE, List.of("store.invalid"), VALIDITY));
    assertThat(getConnectError(server, issueWriter(authority)).getCode())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void refusesAServerThatIsNotANode() throws Exception {
    Identity mirror = new Identity("mirror", Role.READER, List.of());
    Endpoint server = startServer(authority.issueCertificate(mirror, LOOPBACK, VALIDITY));
    assertThat(getConnectError(server, issueWriter(authority)))
        .hasMessageContaining("expected NODE");
  }

  @Test
  void nodeRefusesAPeerThatIsNotANode() throws Exception {
    Identity reader = new Identity("reader", Role.READER, List.of());
    Endpoint peer = startServer(authority.issueCertificate(reader, LOOPBACK, VALIDITY));
    Environment environment =
        createEnvironment(authority.issueCertificate(NODE, LOOPBACK, VALIDITY));
    NodeConfig config =
        NodeConfig.createDefault(
            2, Map.of(1, peer, 2, new Endpoint("127.0.0.1", 0)), directory.resolve("data"));
    config = config.withStorage(config.storage().withMarkerDirectory(directory.resolve("markers")));
    StoreNode.format(config, new LocalDisk(), new UUID(1, 2));

    try (StoreNode node = StoreNode.start(config, environment)) {
      await()
          .atMost(Duration.ofNanos(TIMEOUT_NANOS))
          .untilAsserted(
              () ->
                  assertThat(node.getStatus().join().detail())
                      .contains("has role READER, expected NODE"));
    }
  }

  @Test
  void connectsToAMirrorWhoseCertificateNamesNoHost() throws Exception {
    TlsConfig mirror = issueWriter(authority);
    Hello hello = new Hello(Hello.MIRROR_PROTOCOL_VERSION, Hello.Kind.MIRROR, null, 0, "test");
    assertThat(connectTo(startServer(mirror), mirror, hello).join().isOpen()).isTrue();
  }

  @Test
  void refusesPlaintextExpiredAndMissingCertificates() throws Exception {
    TlsConfig node = authority.issueCertificate(NODE, LOOPBACK, VALIDITY);
    Endpoint server = startServer(node);
    assertThat(getConnectError(server, null)).isNotNull();
    assertThat(
            getConnectError(
                server, authority.issueCertificate(WRITER, List.of(), Duration.ofHours(-1))))
        .isNotNull();
    JdkSslContext anonymous =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(node.caFile().toFile())
                .build();
    try (Socket socket =
        anonymous
            .context()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), server.port())) {
      assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(IOException.class);
    }
    assertThat(acceptedIdentities).isEmpty();
  }

  /** A client closes like this if its connect timeout ends while a starting node is slow. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handshakeThatTheClientAbandonsLogsNoWarning(boolean hasReadServerHello) throws Exception {
    Endpoint server = startServer(authority.issueCertificate(NODE, LOOPBACK, VALIDITY));
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      sendRecords(engine, socket);
      if (hasReadServerHello) {
        receiveRecord(engine, socket);
      }
      engine.closeOutbound();
      sendRecords(engine, socket);
      socket.getInputStream().readAllBytes();
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(UTF_8)).doesNotContain("closing the connection");
    assertThat(acceptedIdentities).isEmpty();
  }

  @Test
  void acceptsAnotherAuthorityOnlyOnceItIsInTheTrustFile() throws Exception {
    TlsConfig node = authority.issueCertificate(NODE, LOOPBACK, VALIDITY);
    TlsConfig client = issueWriter(CertificateAuthority.create(directory.resolve("new")));
    Files.writeString(client.caFile(), Files.readString(node.caFile()), StandardOpenOption.APPEND);
    assertThat(getConnectError(startServer(node), client)).isNotNull();
    assertThat(acceptedIdentities).isEmpty();

    Files.writeString(node.caFile(), Files.readString(client.caFile()));
    assertThat(connectTo(startServer(node), client).join().isOpen()).isTrue();
  }

  @Test
  void findsNoIdentityInACertificateWithoutARole() throws Exception {
    try (InputStream input = Files.newInputStream(directory.resolve("authority/cert.pem"))) {
      X509Certificate certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      assertThatThrownBy(() -> CertificateIdentity.fromCertificate(certificate))
          .hasMessageContaining("found 0");
    }
  }

  @Test
  void protectsExistingKeys() throws Exception {
    TlsConfig files = issueWriter(authority);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(files.keyFile())))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> issueWriter(authority)).isInstanceOf(FileAlreadyExistsException.class);
    assertThatThrownBy(() -> CertificateAuthority.create(directory))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThatThrownBy(
            () ->
                authority.issueCertificate(
                    new Identity("../x", Role.READER, List.of()), List.of(), VALIDITY))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static void sendRecords(SSLEngine engine, Socket socket) throws IOException {
    ByteBuffer records = ByteBuffer.allocate(4 * engine.getSession().getPacketBufferSize());
    while (engine.wrap(ByteBuffer.allocate(0), records).bytesProduced() > 0) {
      socket.getOutputStream().write(records.array(), 0, records.position());
      records.clear();
    }
  }

  /** A record starts with its type, its version and its length. */
  private static void receiveRecord(SSLEngine engine, Socket socket) throws IOException {
    byte[] header = socket.getInputStream().readNBytes(5);
    byte[] body = socket.getInputStream().readNBytes(ByteBuffer.wrap(header).getShort(3));
    engine.unwrap(
        ByteBuffer.allocate(header.length + body.length).put(header).put(body).flip(),
        ByteBuffer.allocate(engine.getSession().getApplicationBufferSize()));
    engine.getDelegatedTask().run();
  }

  private static TlsConfig issueWriter(CertificateAuthority issuer) throws Exception {
    return issuer.issueCertificate(WRITER, List.of(), VALIDITY);
  }

  /** Starts a server that moves each connection to a second loop and echoes its requests. */
  private Endpoint startServer(TlsConfig tls) {
    Environment environment = createEnvironment(tls);
    return startServer(environment, environment.createEventLoop("echo"), Connection::send);
  }

  private Endpoint startServer(
      Environment environment, EventLoop echoLoop, ConnectionHandler echo) {
    ConnectionHandler helloHandler =
        (connection, requestId, hello) -> {
          connection.setWireVersion(((Hello) hello).findWireVersion());
          connection.send(requestId, new Welcome(new UUID(1, 2), 1, new Topology(1, 1, List.of())));
          connection.moveTo(echoLoop, echo);
        };
    return environment
        .getNetwork()
        .listen(
            new Endpoint("127.0.0.1", 0),
            List.of(environment.createEventLoop("server")),
            connection -> {
              acceptedIdentities.add(connection.getIdentity());
              return helloHandler;
            })
        .getEndpoint();
  }

  private RpcException getConnectError(Endpoint server, TlsConfig tls) {
    return connectTo(server, tls)
        .handle((connection, error) -> error == null ? null : RpcException.from(error))
        .join();
  }

  private CompletableFuture<RpcConnection> connectTo(Endpoint server, TlsConfig tls) {
    return connectTo(server, tls, Hello.forClient(null, "test"));
  }

  private CompletableFuture<RpcConnection> connectTo(Endpoint server, TlsConfig tls, Hello hello) {
    Environment environment = createEnvironment(tls);
    return RpcConnection.connect(
        environment.getNetwork(),
        environment.createEventLoop("client"),
        server,
        hello,
        TIMEOUT_NANOS,
        RpcListener.NONE);
  }

  private Environment createEnvironment(TlsConfig tls) {
    environments.add(SystemEnvironment.create(tls));
    return environments.getLast();
  }
}
