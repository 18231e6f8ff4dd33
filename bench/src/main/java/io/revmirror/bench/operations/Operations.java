package io.revmirror.bench.operations;

import static io.revmirror.bench.operations.ShapeData.ITEMS;

import io.revmirror.bench.operations.ShapeData.Item;
import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Index;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.View;
import io.revmirror.engine.model.Keys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The operations to time. Each returns whether its answer was right, and keeps the data's shape.
 */
final class Operations {
  private static final int PAGE_ROWS = 10;
  private static final Index<Item> BY_GROUP = ITEMS.getIndex(ShapeData.getIndexName(0));
  private static final Index<byte[]> RAW_BY_GROUP = Table.RAW.getIndex(BY_GROUP.getName());

  private final Client client;
  private final ShapeData data;
  private final Map<String, Predicate<Sample>> operations = new LinkedHashMap<>();
  private long lastRevision;

  private Operations(Client client, ShapeData data) {
    this.client = client;
    this.data = data;
  }

  static Map<String, Predicate<Sample>> listOperations(Client client, ShapeData data) {
    Operations list = new Operations(client, data);
    list.addRawReads();
    list.addRawWrites();
    if (data.hasJsonValues()) {
      list.addIndexOperations();
      if (data.hasTextKeys()) {
        list.addTypedOperations();
      }
    }
    return list.operations;
  }

  private void addRawReads() {
    operations.put("get", sample -> client.read(view -> hasRow(view, sample)).value());
    operations.put("get_fresh", sample -> client.readFresh(view -> hasRow(view, sample)).value());
    operations.put(
        "get_async", sample -> client.readAsync(view -> hasRow(view, sample)).join().value());
    operations.put(
        "get_pinned",
        sample -> {
          try (Snapshot snapshot = client.pinSnapshot()) {
            return hasRow(snapshot, sample);
          }
        });
    addRead("get_absent", (view, sample) -> view.get(Keys.getSuccessor(sample.rawKey())).isEmpty());
    addRead(
        "scan_10",
        (view, sample) ->
            startsAtRow(view, Table.RAW.selectAll().atLeast(sample.rawKey()), sample));
    addRead(
        "scan_10_reverse",
        (view, sample) ->
            startsAtRow(view, Table.RAW.selectAll().atMost(sample.rawKey()).reverse(), sample));
    addRead("count_rows", (view, _) -> view.count(ITEMS.selectAll()) == data.getRowCount());
  }

  private void addRawWrites() {
    operations.put("put", sample -> isNewRevision(putRow(sample)));
    operations.put(
        "delete_then_put",
        sample -> isNewRevision(client.delete(sample.rawKey())) && isNewRevision(putRow(sample)));
    addWrite(
        "compare_and_set",
        (txn, sample) -> {
          Row<byte[]> row = txn.getRow(sample.rawKey()).orElseThrow();
          txn.requireModRevision(row.rawKey(), row.modRevision());
          txn.put(row.rawKey(), row.value());
        });
    operations.put(
        "put_then_resolve",
        sample -> {
          CommitResult<?> result = putRow(sample);
          return client.resolveCommit(result.transactionId()).revision() == result.revision();
        });
  }

  private void addIndexOperations() {
    addRead(
        "find_10",
        (view, sample) ->
            isFullPage(view.find(RAW_BY_GROUP.select(sample.group()).limit(PAGE_ROWS)), sample));
    addRead(
        "find_10_typed",
        (view, sample) -> {
          List<Row<Item>> rows =
              view.findPage(BY_GROUP.select(sample.group()).reverse().limit(PAGE_ROWS)).rows();
          return isFullPage(rows, sample) && rows.getLast().value().group() == sample.group();
        });
    addRead(
        "count_entry",
        (view, sample) ->
            view.count(BY_GROUP, sample.group()) == data.getGroupSize(sample.group()));
    addWrite(
        "guarded_increment",
        (txn, sample) -> {
          txn.increment(sample.rawKey(), "/counter", 1);
          txn.requireCountAtMost(
              BY_GROUP.select(sample.group()), data.getGroupSize(sample.group()));
        });
    operations.put(
        "count_after_own_write",
        sample ->
            client
                .transact(
                    txn -> {
                      txn.put(sample.rawKey(), data.getValue(sample.id()));
                      return txn.count(BY_GROUP, sample.group())
                          == data.getGroupSize(sample.group());
                    })
                .value());
  }

  private void addTypedOperations() {
    addRead(
        "get_typed",
        (view, sample) -> view.get(ITEMS, sample.textKey()).orElseThrow().id() == sample.id());
    addWrite(
        "update_typed",
        (txn, sample) -> {
          Item item = txn.get(ITEMS, sample.textKey()).orElseThrow();
          txn.put(
              ITEMS,
              sample.textKey(),
              new Item(item.id(), item.group(), item.counter() + 1, item.padding()));
        });
  }

  private void addRead(String name, BiPredicate<View, Sample> reader) {
    operations.put(name, sample -> client.read(view -> reader.test(view, sample)).value());
  }

  private void addWrite(String name, BiConsumer<Transaction, Sample> body) {
    operations.put(name, sample -> isNewRevision(client.write(txn -> body.accept(txn, sample))));
  }

  private CommitResult<?> putRow(Sample sample) {
    return client.put(sample.rawKey(), data.getValue(sample.id()));
  }

  private boolean hasRow(View view, Sample sample) {
    return data.isValueOf(sample.id(), view.get(sample.rawKey()).orElseThrow());
  }

  private boolean startsAtRow(View view, Query<byte[]> query, Sample sample) {
    return data.isValueOf(sample.id(), view.find(query.limit(PAGE_ROWS)).getFirst().value());
  }

  private boolean isFullPage(List<?> rows, Sample sample) {
    return rows.size() == Math.min(PAGE_ROWS, data.getGroupSize(sample.group()));
  }

  private boolean isNewRevision(CommitResult<?> result) {
    boolean isNew = result.revision() > lastRevision;
    lastRevision = result.revision();
    return isNew;
  }
}
