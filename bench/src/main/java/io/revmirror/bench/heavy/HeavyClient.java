package io.revmirror.bench.heavy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.bench.driver.etcd.EtcdConnection;
import io.revmirror.bench.driver.revmirror.RevmirrorMirror;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Endpoint;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connections that the threads of the heavy client share in one phase, and its checks. */
final class HeavyClient implements AutoCloseable {
  private static final Pattern COUNT_MEMBER = Pattern.compile("\"count\":([0-9]+)");

  final Worker worker;
  final PhaseRecorder recorder;
  final int smallRowCount;
  final Mirror mirror;
  final StoreClient store;
  final EtcdConnection etcd;
  private final LongAdder acknowledgedIncrementCount = new LongAdder();
  private final LongAdder unknownIncrementCount = new LongAdder();

  HeavyClient(Worker worker, PhaseRecorder recorder, int smallRowCount) {
    this.worker = worker;
    this.recorder = recorder;
    this.smallRowCount = smallRowCount;
    mirror = ((RevmirrorMirror) worker.getMirror()).getClient();
    store = connectStoreClient();
    etcd =
        new EtcdConnection(
            getEtcdEndpoints().stream().map(Endpoint::toString).collect(Collectors.joining(",")),
            worker.getTls());
  }

  StoreClient connectStoreClient() {
    return StoreClient.builder()
        .endpoints(worker.getSetup().endpoints())
        .tls(worker.getTls())
        .connect();
  }

  List<Endpoint> getEtcdEndpoints() {
    return Endpoint.parseList(worker.getSetup().endpoints()).stream()
        .map(node -> new Endpoint(node.host(), node.port() + ClusterLayout.ETCD_PORT_OFFSET))
        .toList();
  }

  /** Reports a wrong answer unless {@code actual} equals {@code expected}; arrays by content. */
  void checkAnswer(String description, Object expected, @Nullable Object actual) {
    if (!Objects.deepEquals(expected, actual)) {
      addViolation(
          "%s is %s, expected %s"
              .formatted(description, formatAnswer(actual), formatAnswer(expected)));
    }
  }

  void addViolation(String description) {
    recorder.getViolations().addViolation(description);
  }

  /**
   * Runs a {@code commit} that adds 1 to the counter, and notes its outcome for the final check.
   */
  void countIncrement(Runnable commit) {
    try {
      commit.run();
      acknowledgedIncrementCount.increment();
    } catch (OutcomeUnknownException unknown) {
      unknownIncrementCount.increment();
      throw unknown;
    }
  }

  static long readCounter(View view) {
    return view.get(HeavyData.createCounterKey())
        .map(
            value ->
                Long.parseLong(
                    COUNT_MEMBER
                        .matcher(new String(value, UTF_8))
                        .results()
                        .findFirst()
                        .orElseThrow()
                        .group(1)))
        .orElse(0L);
  }

  /** Checks the counter and the size of each index, after the last request has ended. */
  void checkFinalState(View view) {
    long count = readCounter(view);
    long minCount = acknowledgedIncrementCount.sum();
    checkAnswer(
        "the counter", Math.clamp(count, minCount, minCount + unknownIncrementCount.sum()), count);
    for (IndexSpec spec : HeavyData.listIndexes(view)) {
      if (!spec.name().startsWith(WriteRequests.BUILT_INDEX_PREFIX)) {
        String prefix = new String(spec.keyPrefix(), UTF_8);
        Table<byte[]> table = Table.ofBytes(prefix);
        int entriesPerRow = prefix.equals(HeavyData.ARRAY_PREFIX) ? HeavyData.ARRAY_LENGTH : 1;
        checkAnswer(
            "the size of " + spec.name(),
            entriesPerRow * view.count(table.selectAll()),
            view.count(table.getIndex(spec.name())));
      }
    }
  }

  private static String formatAnswer(@Nullable Object answer) {
    return answer instanceof byte[] bytes ? Keys.toDisplayString(bytes) : String.valueOf(answer);
  }

  @Override
  public void close() {
    etcd.close();
    store.close();
  }
}
