package io.revmirror.bench.operations;

import io.revmirror.bench.report.Report;
import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.protocol.Endpoint;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Loads one shape into an empty store, and times the operations on a single thread. */
final class ShapeRun {
  /** Enough rows to exceed the processor's caches. */
  private static final int MAX_SAMPLE_COUNT = 1 << 20;

  private final Shape shape;
  private final ShapeData data;
  private final List<Endpoint> endpoints;
  private final long operationNanos;
  private final Sample[] samples;
  private final Report report = new Report();
  private int sampleIndex;

  ShapeRun(Shape shape, int recordCount, List<Endpoint> endpoints, long operationNanos) {
    this.shape = shape;
    this.data = new ShapeData(shape, recordCount);
    this.endpoints = endpoints;
    this.operationNanos = operationNanos;
    samples =
        new SplittableRandom(1)
            .ints(Math.min(MAX_SAMPLE_COUNT, data.getRowCount()), 0, data.getRowCount())
            .mapToObj(
                id -> new Sample(id, data.getGroup(id), data.getRawKey(id), data.getTextKey(id)))
            .toArray(Sample[]::new);
  }

  Report measureShape() {
    report.putValue("shape", shape.name().toLowerCase(Locale.ROOT));
    report.putValue("rows", data.getRowCount());
    try (StoreClient client = StoreClient.builder().endpoints(endpoints).connect()) {
      report.putNumber(
          "bulk_put_rows_per_second",
          data.getRowCount() / measureSeconds(() -> data.writeRows(client)));
      report.putNumber("index_build_seconds", measureSeconds(() -> data.buildIndexes(client)));
      measureMirror(client);
      measureOperations("store_client", client);
      report.putNumber(
          "bulk_delete_rows_per_second",
          data.getRowCount() / measureSeconds(() -> data.deleteRows(client)));
      checkAnswer(
          "bulk_delete", client.read(view -> view.count(Table.RAW.selectAll())).value() == 0);
    }
    return report;
  }

  private void measureMirror(StoreClient client) {
    long startNanos = System.nanoTime();
    try (Mirror mirror = Mirror.builder().endpoints(endpoints).connect()) {
      report.putNumber("mirror_connect_seconds", (System.nanoTime() - startNanos) / 1e9);
      if (shape == Shape.MOSTLY_DELETED) {
        data.writeAndDeleteNeighbors(client);
      }
      report.putValue(
          "mirror_bytes_per_row", mirror.getStatistics().memoryBytes() / data.getRowCount());
      measureOperations("mirror", mirror);
    }
  }

  private void measureOperations(String clientName, Client client) {
    Operations.listOperations(client, data)
        .forEach(
            (name, operation) -> {
              // The first run warms up the JIT compiler.
              measureMeanMicros(name, operation);
              report.putNumber(clientName + "_" + name + "_us", measureMeanMicros(name, operation));
            });
    report.putNumber(
        clientName + "_scan_rows_per_second",
        data.getRowCount() / measureSeconds(() -> scanAllRows(client)));
  }

  private void scanAllRows(Client client) {
    try (Snapshot snapshot = client.pinSnapshot()) {
      AtomicInteger rowCount = new AtomicInteger();
      snapshot.forEach(Table.RAW.selectAll(), _ -> rowCount.incrementAndGet());
      checkAnswer("scan", rowCount.get() == data.getRowCount());
    }
  }

  private double measureMeanMicros(String name, Predicate<Sample> operation) {
    long startNanos = System.nanoTime();
    long callCount = 0;
    long elapsedNanos = 0;
    while (elapsedNanos < operationNanos) {
      // Growing batches keep the clock out of the cost of a fast operation.
      for (long endCount = callCount + 1 + callCount / 8; callCount < endCount; callCount++) {
        sampleIndex = sampleIndex + 1 == samples.length ? 0 : sampleIndex + 1;
        checkAnswer(name, operation.test(samples[sampleIndex]));
      }
      elapsedNanos = System.nanoTime() - startNanos;
    }
    return elapsedNanos / 1e3 / callCount;
  }

  private void checkAnswer(String operationName, boolean isCorrect) {
    if (!isCorrect) {
      throw new IllegalStateException(operationName + " gave a wrong answer on shape " + shape);
    }
  }

  private static double measureSeconds(Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
