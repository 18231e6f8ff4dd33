package io.revmirror.systemtests.simulation.workload;

import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.View;
import io.revmirror.client.internal.transaction.ReadRevisionSource;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.Keys;
import io.revmirror.systemtests.simulation.model.Item;
import io.revmirror.systemtests.simulation.model.ItemIndex;
import io.revmirror.systemtests.simulation.model.ItemQuery;
import io.revmirror.systemtests.simulation.model.ItemWrite;
import io.revmirror.systemtests.simulation.model.RowImage;
import io.revmirror.systemtests.simulation.model.ViewRecord;
import io.revmirror.testkit.SimulationLog;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Translates the operations of the model to the public client API. */
final class Schema {
  static final String ITEM_PREFIX = Item.KEY_PREFIX;
  static final Table<String> ITEMS = Table.ofStrings(ITEM_PREFIX);
  static final Table<String> MARKERS = Table.ofStrings("markers/");

  private Schema() {}

  static IndexSpec createSpec(ItemIndex index) {
    List<IndexField> fields =
        switch (index) {
          case OWNER -> createRankedFields("/owner", "/year");
          case TAGS -> createRankedFields("/tags/name", "/tags/weight");
          case SERIAL -> List.of(IndexField.ofJson("/parts/serial"));
        };
    return new IndexSpec(
        index.getName(), Keys.fromString(ITEM_PREFIX), fields, index == ItemIndex.SERIAL);
  }

  private static List<IndexField> createRankedFields(String valuePointer, String rankPointer) {
    return List.of(
        IndexField.ofJson(valuePointer), IndexField.ofJson(rankPointer, FieldType.INTEGER));
  }

  /** Records the results of {@code queries}, except those for which {@code runner} has none. */
  static ViewRecord runQueries(
      String host, View view, Collection<ItemQuery> queries, Function<ItemQuery, Object> runner) {
    Map<ItemQuery, Object> results = new LinkedHashMap<>();
    for (ItemQuery query : queries) {
      Object result = runner.apply(query);
      if (result != null) {
        results.put(query, result);
      }
    }
    return new ViewRecord(host, ReadRevisionSource.getReadRevision(view), results);
  }

  static void applyWrite(Transaction transaction, ItemWrite write) {
    switch (write) {
      case ItemWrite.Put put -> transaction.put(ITEMS, put.key(), put.item().toJson());
      case ItemWrite.Delete delete -> transaction.delete(ITEMS, delete.key());
      case ItemWrite.Increment increment ->
          transaction.increment(ITEMS, increment.key(), "/counter", increment.delta());
      case ItemWrite.CounterPatch patch ->
          transaction.patch(ITEMS, patch.key(), "{\"counter\":" + patch.counter() + "}");
      case ItemWrite.TagUpdate update -> updateTags(transaction, update);
      case ItemWrite.RevisionGuard guard when guard.modRevision() == 0 ->
          transaction.requireAbsent(ITEMS, guard.key());
      case ItemWrite.RevisionGuard guard ->
          transaction.requireModRevision(ITEMS, guard.key(), guard.modRevision());
      case ItemWrite.QuotaGuard guard ->
          transaction.requireCountAtMost(
              selectEntry(ItemIndex.OWNER, guard.owner()), guard.maxCount());
    }
  }

  private static void updateTags(Transaction transaction, ItemWrite.TagUpdate update) {
    Map<String, Object> tag = new LinkedHashMap<>();
    tag.put("name", update.tag().name());
    tag.put("weight", update.tag().weight());
    transaction.requireValue(ITEMS, update.key(), "/padding", "");
    if (update.isAddition()) {
      transaction.addToSet(ITEMS, update.key(), "/tags", tag);
    } else {
      transaction.removeFromSet(ITEMS, update.key(), "/tags", tag);
    }
  }

  static RowImage toImage(Row<String> row) {
    return toImage(row.key(), row);
  }

  static RowImage toImage(String key, Row<String> row) {
    return new RowImage(key, row.value(), row.createRevision(), row.modRevision(), row.version());
  }

  /** Returns the longest prefix of all rows that the result of {@code query} can depend on. */
  static String getKeyPrefix(ItemQuery query) {
    return switch (query) {
      case ItemQuery.Get get -> ITEM_PREFIX + get.key();
      case ItemQuery.Scan scan -> ITEM_PREFIX + scan.keyPrefix();
      case ItemQuery.Find _, ItemQuery.Count _ -> ITEM_PREFIX;
    };
  }

  /** Returns null for a query on an index that is not ready in {@code view}. */
  static Object runQuery(View view, ItemQuery query) {
    return switch (query) {
      case ItemQuery.Get get ->
          view.getRow(ITEMS, get.key()).stream().map(Schema::toImage).toList();
      case ItemQuery.Scan scan ->
          findRows(view, ITEMS.selectPrefix(scan.keyPrefix()), scan.reverse(), scan.limit());
      case ItemQuery.Find find ->
          isReady(view, find.index())
              ? findRows(
                  view, selectEntry(find.index(), find.value()), find.reverse(), find.limit())
              : null;
      case ItemQuery.Count count ->
          isReady(view, count.index())
              ? Long.valueOf(view.count(selectEntry(count.index(), count.value())))
              : null;
    };
  }

  private static boolean isReady(View view, ItemIndex index) {
    boolean isReady =
        view.listIndexes(ITEMS).stream()
            .anyMatch(
                definition ->
                    definition.spec().name().equals(index.getName())
                        && definition.state() == IndexState.READY);
    SimulationLog.recordEvent(isReady ? "index query" : "index not ready", index);
    return isReady;
  }

  private static Query<String> selectEntry(ItemIndex index, String value) {
    return ITEMS.getIndex(index.getName()).select(value);
  }

  private static List<RowImage> findRows(
      View view, Query<String> query, boolean reverse, int limit) {
    return view.find((reverse ? query.reverse() : query).limit(limit)).stream()
        .map(Schema::toImage)
        .toList();
  }
}
