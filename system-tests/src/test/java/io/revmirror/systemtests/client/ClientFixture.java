package io.revmirror.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Client;
import io.revmirror.client.ClientBuilder;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** An in-process cluster, and clients that each act as a process of their own. */
final class ClientFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Table<Device> DEVICES = Table.ofJson("devices/", Device.class);
  static final Table<String> TEXT = Table.ofStrings("");
  static final Index<Device> BY_OWNER = DEVICES.getIndex("devices_by_owner");

  record Device(String owner, long year) {
    Device withOwner(String newOwner) {
      return new Device(newOwner, year);
    }
  }

  enum ClientKind {
    MIRROR,
    STORE_CLIENT
  }

  final EmbeddedCluster cluster;
  final InterceptedEnvironment interceptedEnvironment = new InterceptedEnvironment();
  private final List<Client> clients = new ArrayList<>();

  ClientFixture(Path directory, int nodeCount) throws IOException {
    cluster = EmbeddedCluster.start(directory, nodeCount);
    cluster.waitUntilReady();
    createIndex(IndexSpec.of(BY_OWNER.getName(), "devices/", IndexField.ofJson("/owner")));
  }

  static void assertFailsWith(ErrorCode expectedCode, ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            RevmirrorException.class,
            failure ->
                assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expectedCode));
  }

  static Optional<String> readText(Client client, String key) {
    return client.read(view -> view.get(TEXT, key)).value();
  }

  void createIndex(IndexSpec spec) {
    try (StoreClient client = connectStoreClient()) {
      client.createIndex(spec);
      client.waitForIndex(spec.name(), TIMEOUT);
    }
  }

  <B extends ClientBuilder<B>> B configureBuilder(B builder) {
    return builder
        .endpoints(cluster.getEndpoints())
        .revisionFloor(new RevisionFloor())
        .readTimeout(TIMEOUT)
        .commitTimeout(TIMEOUT);
  }

  <C extends Client> C registerClient(C client) {
    clients.add(client);
    return client;
  }

  Mirror connectMirror() {
    return connectMirror(builder -> builder);
  }

  Mirror connectMirror(UnaryOperator<MirrorBuilder> customizer) {
    return registerClient(customizer.apply(configureBuilder(Mirror.builder())).connect());
  }

  Mirror connectInterceptedMirror() {
    return connectMirror(
        builder -> builder.provider(new DefaultClientProvider(interceptedEnvironment)));
  }

  Client connectInterceptedClient(ClientKind kind) {
    return kind == ClientKind.MIRROR
        ? connectInterceptedMirror()
        : registerClient(
            configureBuilder(StoreClient.builder())
                .provider(new DefaultClientProvider(interceptedEnvironment))
                .connect());
  }

  StoreClient connectStoreClient() {
    return registerClient(configureBuilder(StoreClient.builder()).connect());
  }

  Client connectClient(ClientKind kind) {
    return kind == ClientKind.MIRROR ? connectMirror() : connectStoreClient();
  }

  void compactHistory() {
    try (AdminClient admin = AdminClient.create(cluster.getEndpoints(), null)) {
      admin.compact(TIMEOUT).join();
    }
  }

  @Override
  public void close() {
    clients.forEach(Client::close);
    interceptedEnvironment.close();
    cluster.close();
  }
}
