package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.ChangeFeed;
import io.revmirror.client.ChangeListener;
import io.revmirror.client.Client;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Whatever a call reveals of the store raises the minimum revision of its process (P5). */
class RevealedRevisionTest {
  /** A call of the method {@code methodName}, whose result reflects the latest commit. */
  record Call(String methodName, String outcome, Consumer<Client> action) {
    @Override
    public String toString() {
      return methodName + ": " + outcome;
    }
  }

  private static final String SCHEMA = "{\"type\":\"object\"}";

  static final List<Call> CALLS =
      List.of(
          createFailingCall(
              "write",
              ErrorCode.GUARD_FAILED,
              client ->
                  client.write(
                      transaction -> {
                        transaction.requireAbsent(TEXT, "acl/revoked");
                        transaction.put(TEXT, "acl/grant", "1");
                      })),
          createFailingCall(
              "write",
              ErrorCode.INVALID_VALUE,
              client -> client.write(update -> update.increment(TEXT, "acl/revoked", "/name", 1))),
          createFailingCall(
              "put",
              ErrorCode.UNIQUE_VIOLATION,
              client -> client.put(TEXT, "acl/users/2", "{\"name\":\"a\"}")),
          createFailingCall(
              "put", ErrorCode.INVALID_VALUE, client -> client.put(TEXT, "acl/typed/1", "1")),
          createFailingCall(
              "createIndex",
              ErrorCode.INDEX_EXISTS,
              client -> client.createIndex(IndexSpec.of("names", "x/", IndexField.ofJson("/x")))),
          createFailingCall(
              "dropIndex", ErrorCode.INDEX_NOT_FOUND, client -> client.dropIndex("absent")),
          createFailingCall(
              "openBulkWriter",
              ErrorCode.GUARD_FAILED,
              client -> {
                try (BulkWriter writer =
                    client.openBulkWriter(
                        TransactionOptions.DEFAULT,
                        guards -> guards.requireAbsent(TEXT, "acl/revoked"))) {
                  writer.put(TEXT, "acl/grant", "1");
                  writer.flush();
                }
              }),
          createFailingCall(
              "waitForKeyspace",
              ErrorCode.KEYSPACE_NOT_FOUND,
              client -> client.waitForKeyspace("absent/", TIMEOUT)),
          createFailingCall(
              "waitForPropagation",
              ErrorCode.FUTURE_REVISION,
              client -> client.waitForPropagation(1L << 40)),
          createFailingCall(
              "subscribe",
              ErrorCode.FUTURE_REVISION,
              client -> client.subscribe(FeedOptions.DEFAULT.withStartAfter(1L << 40))),
          new Call("delete", "of an absent key", client -> client.delete(TEXT, "acl/absent")),
          new Call("deletePrefix", "empty", client -> client.deletePrefix("acl/x".getBytes(UTF_8))),
          new Call("createKeyspace", "exists", client -> client.createKeyspace("acl/")),
          new Call("listKeyspaces", "list", Client::listKeyspaces),
          new Call("listSchemas", "list", Client::listSchemas),
          new Call("setSchema", "in force", client -> client.setSchema("acl/typed/", SCHEMA)),
          new Call("waitForIndex", "ready", client -> client.waitForIndex("names", TIMEOUT)),
          new Call(
              "waitForPropagation",
              "success",
              client -> client.waitForPropagation(RevealedRevisionTest.latestRevision)),
          createFeedCall("getPosition", ChangeFeed::getPosition),
          createFeedCall("getStatistics", ChangeFeed::getStatistics));

  /** They open a view, return a commit of the stream, or end a transaction or resolution. */
  private static final String METHODS_OF_READS_AND_COMMITS =
      "read readAsync readFresh readFreshAsync readAtLeast readAtLeastAsync readStale pinSnapshot"
          + " pollCommit transact transactAsync resolveCommit resolveCommitAsync dropKeyspace"
          + " dropSchema waitForPropagationAsync addListener addTraceListener";

  private static final String METHODS_THAT_REVEAL_NOTHING =
      "builder close closeAsync getCertificateExpiry getCommitStatistics getKeyspaces"
          + " waitUntilReady";

  @TempDir private static Path directory;
  private static ClientFixture fixture;
  private static StoreClient otherProcess;
  private static UUID clusterId;
  private static long latestRevision;

  private final RevisionFloor floor = new RevisionFloor();

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new ClientFixture(directory.resolve("cluster"), 1);
    otherProcess = fixture.connectStoreClient();
    otherProcess.createKeyspace("acl/");
    otherProcess.waitForKeyspace("acl/", TIMEOUT);
    otherProcess.setSchema("acl/typed/", SCHEMA);
    fixture.createIndex(IndexSpec.of("names", "acl/users/", IndexField.ofJson("/name")).asUnique());
    otherProcess.put(TEXT, "acl/users/1", "{\"name\":\"a\"}");
    otherProcess.put(TEXT, "acl/revoked", "{\"name\":\"a\"}");
    try (ChangeFeed feed = otherProcess.subscribe(FeedOptions.DEFAULT)) {
      clusterId = feed.getPosition().clusterId();
    }
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  /** A new method fails this test until it has a case, or is listed with the reason for none. */
  @Test
  void everyMethodIsClassified() {
    Stream<String> classifiedNames =
        Stream.concat(
            CALLS.stream().map(Call::methodName),
            Stream.of(METHODS_OF_READS_AND_COMMITS, METHODS_THAT_REVEAL_NOTHING)
                .flatMap(names -> Arrays.stream(names.split(" "))));
    assertThat(
            Stream.of(Mirror.class, StoreClient.class, ChangeFeed.class)
                .flatMap(type -> Arrays.stream(type.getMethods()))
                .map(Method::getName))
        .isSubsetOf(classifiedNames.toList());
  }

  @ParameterizedTest
  @FieldSource("CALLS")
  void callOfAStoreClientRaisesTheMinimumRevision(Call call) {
    try (Client client =
        fixture.configureBuilder(StoreClient.builder()).revisionFloor(floor).connect()) {
      commitInOtherProcess();
      call.action().accept(client);
      assertThat(getMinReadRevision(floor)).isGreaterThanOrEqualTo(latestRevision);
    }
  }

  /** A partial mirror learns of a commit outside its keyspaces only when it asks. */
  @ParameterizedTest
  @FieldSource("CALLS")
  void readOfAMirrorIncludesWhatItsCallHasRevealed(Call call) {
    boolean needsAllKeys = call.methodName().contains("Schema");
    try (Mirror mirror =
        needsAllKeys
            ? fixture.connectMirror(builder -> builder.revisionFloor(floor))
            : connectPartialMirror()) {
      commitInOtherProcess();
      call.action().accept(mirror);
      assertThat(getMinReadRevision(floor)).isGreaterThanOrEqualTo(latestRevision);
      assertThat(mirror.read(_ -> 0).revision()).isGreaterThanOrEqualTo(latestRevision);
    }
  }

  @Test
  void futureRevisionOfAReadRaisesTheMinimumRevision() {
    try (Client client =
        fixture.configureBuilder(StoreClient.builder()).revisionFloor(floor).connect()) {
      commitInOtherProcess();
      assertFailsWith(
          ErrorCode.FUTURE_REVISION,
          () -> client.readAtLeast(1L << 40, view -> view.get(TEXT, "other")));
      assertThat(getMinReadRevision(floor)).isEqualTo(latestRevision);
    }
  }

  @Test
  void droppedKeyspaceOfAMirrorRaisesTheMinimumRevision() {
    otherProcess.createKeyspace("temporary/");
    try (Mirror mirror = connectPartialMirror("temporary/")) {
      long dropRevision = otherProcess.dropKeyspace("temporary/").revision();

      assertFailsWith(ErrorCode.KEYSPACE_NOT_FOUND, () -> mirror.readFresh(_ -> 0));
      assertThat(getMinReadRevision(floor)).isGreaterThanOrEqualTo(dropRevision);
      assertFailsWith(ErrorCode.STALE, () -> mirror.read(_ -> 0));

      commitInOtherProcess();
      assertFailsWith(ErrorCode.KEYSPACE_NOT_FOUND, () -> mirror.readFresh(_ -> 0));
      assertThat(getMinReadRevision(floor)).isEqualTo(latestRevision);
    }
  }

  @Test
  void unknownKeyspaceOfAMirrorRaisesTheMinimumRevision() {
    commitInOtherProcess();
    assertFailsWith(ErrorCode.KEYSPACE_NOT_FOUND, () -> connectPartialMirror("absent/"));
    assertThat(getMinReadRevision(floor)).isEqualTo(latestRevision);
  }

  @Test
  void statisticsOfAMirrorRaiseTheMinimumRevision() {
    commitInOtherProcess();
    try (Mirror mirror = connectPartialMirror()) {
      assertThat(mirror.getStatistics().revision()).isEqualTo(getMinReadRevision(floor));
    }
  }

  @Test
  void reloadOfAListenerRaisesTheMinimumRevision() {
    commitInOtherProcess();
    CompletableFuture<Long> reloadRevision = new CompletableFuture<>();
    try (Mirror mirror = connectPartialMirror()) {
      var _ =
          mirror.addListener(
              new ChangeListener() {
                @Override
                public void onCommit(CommitEvent event) {}

                @Override
                public void onReload(long revision) {
                  reloadRevision.complete(revision);
                }
              });
      assertThat(reloadRevision.join()).isEqualTo(getMinReadRevision(floor));
    }
  }

  @Test
  void administrationRaisesTheMinimumRevisionOfTheJvm() {
    try (AdminClient admin = AdminClient.create(fixture.cluster.getEndpoints(), null)) {
      for (Function<AdminClient, CompletableFuture<?>> call :
          List.<Function<AdminClient, CompletableFuture<?>>>of(
              AdminClient::getStatus,
              client -> client.verify(TIMEOUT),
              client -> client.backup(directory.resolve("backup"), TIMEOUT),
              client -> client.compact(TIMEOUT))) {
        commitInOtherProcess();
        call.apply(admin).join();
        assertThat(getMinReadRevision(null)).isEqualTo(latestRevision);
      }
    }
  }

  private Mirror connectPartialMirror() {
    return connectPartialMirror("acl/");
  }

  private Mirror connectPartialMirror(String keyspace) {
    return fixture
        .configureBuilder(Mirror.builder())
        .revisionFloor(floor)
        .keyspaces(keyspace)
        .connect();
  }

  private static void commitInOtherProcess() {
    latestRevision = otherProcess.put(TEXT, "other", "value").revision();
  }

  private static long getMinReadRevision(RevisionFloor process) {
    return ProcessHistory.forProcess(process).getClusterState(clusterId).getMinReadRevision();
  }

  private static Call createFailingCall(
      String methodName, ErrorCode expectedCode, Consumer<Client> action) {
    return new Call(
        methodName,
        expectedCode.name(),
        client -> assertFailsWith(expectedCode, () -> action.accept(client)));
  }

  private static Call createFeedCall(String methodName, Consumer<ChangeFeed> action) {
    return new Call(
        methodName,
        "of a new feed",
        client -> {
          try (ChangeFeed feed = client.subscribe(FeedOptions.DEFAULT)) {
            action.accept(feed);
          }
        });
  }
}
