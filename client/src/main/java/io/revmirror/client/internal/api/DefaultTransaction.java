package io.revmirror.client.internal.api;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.Query;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.internal.codec.TypedOperands.Role;
import io.revmirror.client.internal.codec.Utf8Codec;
import io.revmirror.client.internal.transaction.RangeDeletions;
import io.revmirror.client.internal.transaction.ReadRevisionSource;
import io.revmirror.client.internal.transaction.TransactionBuffer;
import io.revmirror.client.internal.transaction.WriteValidation;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.Write;
import java.util.List;
import java.util.function.Consumer;

/** The typed writes and guards of one attempt. Arrays from the caller are copied. */
final class DefaultTransaction extends DefaultView
    implements Transaction, GuardSink, WriteValidation, RangeDeletions, ReadRevisionSource {
  private final TransactionBuffer buffer;

  DefaultTransaction(TransactionBuffer buffer) {
    super(buffer);
    this.buffer = buffer;
  }

  @Override
  public long getReadRevision() {
    return buffer.getRevision();
  }

  @Override
  public void put(byte[] key, byte[] value) {
    buffer.putRow(key.clone(), value.clone());
  }

  @Override
  public <T> void put(Table<T> table, String key, T value) {
    byte[] rawKey = table.toRawKey(key);
    DefaultTable<T> rows = DefaultTable.from(table);
    byte[] previousBytes = rows.usesPreviousValue() ? buffer.getObservedValue(rawKey) : null;
    buffer.putRow(
        rawKey,
        previousBytes == null
            ? rows.encodeValue(rawKey, value)
            : rows.mergeValue(rawKey, previousBytes, value, buffer));
  }

  @Override
  public <T> void replace(Table<T> table, String key, T value) {
    byte[] rawKey = table.toRawKey(key);
    buffer.putRow(rawKey, DefaultTable.from(table).encodeValue(rawKey, value));
  }

  @Override
  public void delete(byte[] key) {
    buffer.deleteRow(key.clone());
  }

  @Override
  public void deleteAbsentKeys(KeyRange range) {
    buffer.deleteAbsentKeys(range);
  }

  @Override
  public void validateRangeDeletions() {
    buffer.validateRangeDeletions();
  }

  @Override
  public void increment(byte[] key, String pointer, long delta) {
    buffer.updateRow(new Write.Increment(key.clone(), requireNonNull(pointer, "pointer"), delta));
  }

  @Override
  public void patch(byte[] key, String mergePatch) {
    byte[] patch = Utf8Codec.encodeText(requireNonNull(mergePatch, "mergePatch"));
    buffer.updateRow(new Write.Patch(key.clone(), patch));
  }

  @Override
  public void addToSet(byte[] key, String pointer, Object element) {
    buffer.updateRow(
        new Write.AddToSet(
            key.clone(),
            requireNonNull(pointer, "pointer"),
            JsonOperands.encodeOperand(requireNonNull(element, "element"))));
  }

  @Override
  public void addToSet(Table<?> table, String key, String pointer, Object element) {
    byte[] json = encodeElement(table, pointer, element, Role.ADDED_ELEMENT);
    buffer.updateRow(new Write.AddToSet(table.toRawKey(key), pointer, json));
  }

  @Override
  public void removeFromSet(byte[] key, String pointer, Object element) {
    buffer.updateRow(
        new Write.RemoveFromSet(
            key.clone(),
            requireNonNull(pointer, "pointer"),
            JsonOperands.encodeOperand(requireNonNull(element, "element"))));
  }

  @Override
  public void removeFromSet(Table<?> table, String key, String pointer, Object element) {
    byte[] json = encodeElement(table, pointer, element, Role.REMOVED_ELEMENT);
    buffer.updateRow(new Write.RemoveFromSet(table.toRawKey(key), pointer, json));
  }

  private static byte[] encodeElement(Table<?> table, String pointer, Object element, Role role) {
    return DefaultTable.from(table)
        .encodeOperand(
            requireNonNull(pointer, "pointer"), requireNonNull(element, "element"), role);
  }

  @Override
  public void addGuard(Guard.OnRow guard, int byteCount) {
    buffer.addGuard(guard, byteCount);
  }

  @Override
  public void requireCountAtMost(Query<?> indexQuery, long maxCount) {
    GuardSink.requireNonNegative("maxCount", maxCount);
    ResolvedQuery query = resolveGuardQuery(indexQuery);
    buffer.addGuard(
        new Guard.IndexCountAtMost(query.space(), query.range(), maxCount), query.range());
  }

  @Override
  public void requireCountAtLeast(Query<?> indexQuery, long minCount) {
    GuardSink.requireNonNegative("minCount", minCount);
    ResolvedQuery query = resolveGuardQuery(indexQuery);
    buffer.addGuard(
        new Guard.IndexCountAtLeast(query.space(), query.range(), minCount), query.range());
  }

  @Override
  public void validateWrittenKeys() {
    validateWrittenKeys(getReadRevision());
  }

  /** Validates from {@code committedRevision} on, which needs no view. */
  @Override
  public void validateWrittenKeys(long committedRevision) {
    buffer.validateWrittenKeys(committedRevision);
  }

  @Override
  public void validateCatalogAndRanges(List<ReadRange> ranges) {
    buffer.validateCatalogAndRanges(ranges);
  }

  @Override
  public void createIndex(IndexSpec spec) {
    requireNonNull(spec, "spec");
    IndexSpec copy =
        new IndexSpec(
            spec.name(), spec.keyPrefix().clone(), spec.fields(), spec.unique(), spec.expiring());
    buffer.addIndexWrite(new Write.CreateIndex(copy), spec.name());
  }

  @Override
  public void dropIndex(String indexName) {
    buffer.addIndexWrite(new Write.DropIndex(indexName), indexName);
  }

  @Override
  public void beforeCommit(Consumer<TransactionId> action) {
    buffer.addBeforeCommitAction(requireNonNull(action, "action"));
  }

  void putPrefixEntry(PrefixEntry entry) {
    buffer.putPrefixEntry(entry);
  }

  private ResolvedQuery resolveGuardQuery(Query<?> indexQuery) {
    if (!(DefaultQuery.from(indexQuery).selector instanceof DefaultQuery.IndexSelector)
        || DefaultQuery.from(indexQuery).hasLimit()) {
      throw new IllegalArgumentException("indexQuery must select from an index, without a limit");
    }
    return ResolvedQuery.resolveQuery(DefaultQuery.from(indexQuery), buffer);
  }
}
