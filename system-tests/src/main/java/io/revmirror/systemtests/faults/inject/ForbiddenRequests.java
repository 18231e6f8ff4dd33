package io.revmirror.systemtests.faults.inject;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import io.grpc.Status;
import io.revmirror.client.RejectedException;
import io.revmirror.client.StoreClient;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.Selection;
import io.revmirror.systemtests.faults.testbed.Certificates;
import io.revmirror.systemtests.faults.testbed.ClusterAddress;
import io.revmirror.systemtests.faults.testbed.Progress;
import io.revmirror.systemtests.faults.worker.EtcdClients;
import io.revmirror.systemtests.faults.worker.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Sends requests that a certificate does not allow, through both APIs, and records the answers. */
final class ForbiddenRequests implements AutoCloseable {
  private static final String ALLOWED_PREFIX = "allowed/";
  private static final String ALLOWED_KEY = ALLOWED_PREFIX + "key";
  private static final String FORBIDDEN_KEY = "forbidden";
  private static final int ROUND_COUNT = 10;
  private static final Duration ROUND_DELAY = Duration.ofMillis(200);
  private static final long ETCD_TIMEOUT_SECONDS = 3;

  private final FaultContext fault;
  private final String identity;
  private final Schema schema;
  private final StoreClient javaClient;
  private final Client etcdClient;

  private ForbiddenRequests(FaultContext fault, String identity, Path tlsDirectory)
      throws IOException {
    this.fault = fault;
    this.identity = identity;
    schema = fault.fleet().getSchema();
    ClusterAddress address = fault.cluster().getAddress();
    etcdClient = EtcdClients.createClient(address.etcdEndpoints(), tlsDirectory);
    javaClient =
        Progress.retryOperation(
            "a connection",
            () ->
                StoreClient.builder()
                    .endpoints(address.endpoints())
                    .tls(TlsConfig.ofDirectory(tlsDirectory))
                    .connect());
  }

  /** Takes several rounds, so that the requests reach every node and overlap other faults. */
  static void sendRequests(FaultContext fault) throws IOException, InterruptedException {
    Certificates certificates = fault.cluster().getCertificates();
    Path prefixWriterDirectory =
        certificates.issueWriter(fault.fleet().getSchema().getKeyPrefix() + ALLOWED_PREFIX);
    try (var reader =
            new ForbiddenRequests(fault, "reader", certificates.getDirectory(Role.READER));
        var prefixWriter = new ForbiddenRequests(fault, "prefix writer", prefixWriterDirectory);
        var writer =
            new ForbiddenRequests(fault, "writer", certificates.getDirectory(Role.WRITER))) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        reader.sendWrites();
        prefixWriter.sendWrites();
        prefixWriter.sendReads();
        writer.sendIndexDrop();
        writer.sendSchema();
        Thread.sleep(ROUND_DELAY);
      }
    }
  }

  @Override
  public void close() {
    javaClient.close();
    etcdClient.close();
  }

  private void sendWrites() {
    recordJavaCall(
        "write",
        ErrorCode.PERMISSION_DENIED,
        () ->
            javaClient.write(
                transaction -> {
                  transaction.put(schema.getTable(), ALLOWED_KEY, "");
                  transaction.put(schema.getTable(), FORBIDDEN_KEY, "");
                }));
    recordEtcdCall(
        "Txn",
        client ->
            client
                .txn()
                .Then(
                    Op.put(encodeKey(ALLOWED_KEY), ByteSequence.EMPTY, PutOption.DEFAULT),
                    Op.put(encodeKey(FORBIDDEN_KEY), ByteSequence.EMPTY, PutOption.DEFAULT))
                .commit());
  }

  private void sendReads() {
    for (Selection selection :
        List.of(
            Selection.ofKey(FORBIDDEN_KEY),
            Selection.ofPrefix("").withLimit(1, false),
            Selection.ofEntry(Items.OWNER, "").asCount())) {
      // A node does not reveal an index that the caller cannot read.
      recordJavaCall(
          selection.toString(),
          selection.field().isEmpty() ? ErrorCode.PERMISSION_DENIED : ErrorCode.INDEX_NOT_FOUND,
          () -> javaClient.read(view -> schema.runSelection(view, selection)));
    }
    recordEtcdCall(
        "Range",
        client ->
            client.get(encodeKey(""), GetOption.builder().isPrefix(true).withLimit(1).build()));
  }

  private void sendIndexDrop() {
    recordJavaCall(
        "dropIndex",
        ErrorCode.PERMISSION_DENIED,
        () -> javaClient.dropIndex(schema.getIndexName(Items.OWNER)));
  }

  private void sendSchema() {
    recordJavaCall(
        "setSchema",
        ErrorCode.PERMISSION_DENIED,
        () -> javaClient.setSchema(schema.getKeyPrefix(), "false"));
  }

  private ByteSequence encodeKey(String key) {
    return ByteSequence.from(schema.getKeyPrefix() + key, UTF_8);
  }

  private void recordJavaCall(String operation, ErrorCode expectedCode, Runnable call) {
    recordAnswer(
        operation,
        () -> {
          try {
            call.run();
            return Optional.of(false);
          } catch (RejectedException e) {
            if (e.getCode() != expectedCode) {
              throw e;
            }
            return Optional.of(true);
          }
        });
  }

  private void recordEtcdCall(String operation, Function<KV, CompletableFuture<?>> call) {
    recordAnswer(
        "etcd " + operation,
        () -> {
          try {
            call.apply(etcdClient.getKVClient()).orTimeout(ETCD_TIMEOUT_SECONDS, SECONDS).join();
            return Optional.of(false);
          } catch (CompletionException e) {
            return Status.fromThrowable(e).getCode() == Status.Code.PERMISSION_DENIED
                ? Optional.of(true)
                : Optional.empty();
          }
        });
  }

  /** Repeats {@code call} until it returns whether the store denied it. */
  private void recordAnswer(String operation, Callable<Optional<Boolean>> call) {
    String description = operation + " by a " + identity;
    fault.recordEvent(
        new Event.ForbiddenRequest(
            description, Progress.waitForValue("the answer to " + description, call)));
  }
}
