package io.revmirror.client.internal.transaction;

import io.revmirror.client.internal.codec.Utf8Codec;
import io.revmirror.client.internal.commit.CommitPayload;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.client.internal.read.ScopeCheck;
import io.revmirror.client.internal.read.SourceView;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a transaction body: it shows the base revision with the body's own writes on top, and
 * records what the leader must validate (P3).
 *
 * <p>Every read is recorded before its call returns or throws. A scan records only the range that
 * it consumed; an index scan also records the rows it returned, because an index entry does not
 * change with its rows' values. The base view opens at the first read, so blind writes need none.
 */
public final class TransactionBuffer implements SourceView {
  private final Supplier<SourceView> viewOpener;
  private final ReadSet readSet = new ReadSet();
  private final WrittenRows writtenRows = new WrittenRows();
  private final Map<Integer, SpaceOverlay> overlays = new TreeMap<>();
  private final List<Guard> guards = new ArrayList<>();

  /** The rows that the body has received or guarded by revision, unlike those only counted. */
  private final LazyKeySet observedKeys = new LazyKeySet();

  private final List<Write> writes = new ArrayList<>();
  private final RequestLimits limits = new RequestLimits();
  private @Nullable Consumer<TransactionId> beforeCommitAction;
  private @Nullable SourceView base;

  private long writeValidationRevision;
  private boolean hasReadCatalog;
  private boolean validatesOnlyRemovals;
  private boolean hasReadRevision;
  private boolean isClosed;

  TransactionBuffer(Supplier<SourceView> viewOpener) {
    this.viewOpener = viewOpener;
  }

  @Override
  public long getRevision() {
    return getBase().getRevision();
  }

  @Override
  public UUID getClusterId() {
    return getBase().getClusterId();
  }

  @Override
  public ScopeCheck getScopeCheck() {
    return getBase().getScopeCheck();
  }

  @Override
  public IndexCatalog getCatalog() {
    IndexCatalog catalog = getBase().getCatalog();
    // The creation or drop of an index is the only write of its transaction.
    return switch (writes.isEmpty() ? null : writes.getFirst()) {
      case Write.CreateIndex(IndexSpec spec) -> {
        IndexDefinition existing = catalog.findByName(spec.name());
        yield existing != null && existing.state() != IndexState.FAILED
            ? catalog
            : removeIndex(catalog, spec.name())
                .withIndex(
                    IndexDefinition.ofBuilding(catalog.nextIndexId(), spec, spec.keyPrefix()));
      }
      case Write.DropIndex(String name) -> removeIndex(catalog, name);
      case null, default -> catalog;
    };
  }

  @Override
  public void recordCatalogRead() {
    hasReadCatalog = true;
  }

  @Override
  public void recordRevisionRead() {
    hasReadRevision = true;
  }

  @Override
  public void requireOrderedRevisions(long createRevision, long modRevision) {
    if (base != null) {
      base.requireOrderedRevisions(createRevision, modRevision);
    }
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    requireOpen();
    observedKeys.addKey(key.clone());
    if (writtenRows.isEmpty()) {
      return readBaseRow(key);
    }
    applyUpdates(KeyRange.ofKey(key));
    if (!writtenRows.containsKey(key)) {
      return readBaseRow(key);
    }
    StoredRow row = writtenRows.getRow(key);
    return row == null ? null : RowSource.copyRow(row);
  }

  @Override
  public void prefetchRows(List<byte[]> keys) {
    getBase().prefetchRows(keys);
  }

  @Override
  public void scanMembers(
      int space,
      KeyRange range,
      boolean reverse,
      long limit,
      boolean keysOnly,
      IndexEntryVisitor visitor) {
    ScanSummary scan = new ScanSummary(range, reverse, limit);
    SourceView baseView = getBase();
    SpaceOverlay overlay = writtenRows.isEmpty() ? null : getOverlay(space, range);
    ObservingVisitor observer = new ObservingVisitor(scan, keysOnly, visitor);
    boolean isFinished = false;
    try {
      if (overlay == null) {
        baseView.scanMembers(space, range, reverse, limit, keysOnly, observer);
      } else {
        overlay.scanMembers(range, reverse, limit, keysOnly, observer);
      }
      isFinished = true;
    } finally {
      // The body may catch an exception, and still use the entries that it has received.
      if (isFinished || scan.getEntryCount() > 0) {
        recordScan(space, scan, keysOnly, overlay == null ? List::of : overlay::excludeHiddenRows);
      }
    }
  }

  @Override
  public long countMembers(int space, KeyRange range) {
    readSet.addRange(space, range);
    return writtenRows.isEmpty()
        ? getBase().countMembers(space, range)
        : getOverlay(space, range).countMembers(range);
  }

  /** Returns the current value at {@code key} if the body has observed that row, else null. */
  public byte @Nullable [] getObservedValue(byte[] key) {
    StoredRow row = observedKeys.containsKey(key) ? getRow(key) : null;
    return row == null ? null : row.value();
  }

  public void putRow(byte[] key, byte[] value) {
    RequestLimits.checkRow(key, value.length);
    addWrite(new Write.Put(key, value), key.length + value.length);
    writtenRows.setValue(key, value);
  }

  public void deleteRow(byte[] key) {
    RequestLimits.checkRow(key, 0);
    addWrite(new Write.Delete(key), key.length);
    writtenRows.setValue(key, null);
  }

  public void deleteAbsentKeys(KeyRange range) {
    addWrite(new Write.DeleteAbsentKeys(range), RequestLimits.getRangeBytes(range));
  }

  public void validateRangeDeletions() {
    readSet.addKey(Write.DeleteAbsentKeys.getConflictKey());
  }

  public void updateRow(Write.Update update) {
    RequestLimits.checkRow(update.key(), 0);
    int byteCount = update.key().length + update.getOperandBytes();
    if (update instanceof Write.MemberUpdate member) {
      // This refuses a malformed pointer, and counts its bytes instead of its characters.
      byteCount += Utf8Codec.encodeText(member.pointer()).length - member.pointer().length();
    }
    addWrite(update, byteCount);
    writtenRows.deferUpdate(update);
  }

  public void addIndexWrite(Write write, String indexName) {
    addWrite(write, Utf8Codec.encodeText(indexName).length);
  }

  public void putPrefixEntry(PrefixEntry entry) {
    addWrite(new Write.PutPrefixEntry(entry), entry.prefix().length + entry.payload().length);
  }

  public void addGuard(Guard guard, KeyRange range) {
    addGuard(guard, RequestLimits.getRangeBytes(range));
  }

  public void addGuard(Guard guard, int keyBytes) {
    requireOpen();
    limits.addItem(keyBytes);
    guards.add(guard);
    if (guard instanceof Guard.ModRevisionEquals revisionGuard) {
      observedKeys.addKey(revisionGuard.key());
    }
  }

  /**
   * Treats the put and deleted keys as read. The positive {@code committedRevision} is the read
   * revision, unless the body opens a view.
   */
  public void validateWrittenKeys(long committedRevision) {
    requireOpen();
    writeValidationRevision = committedRevision;
  }

  /**
   * Treats the index catalog as read, and makes the commit conflict at least with the removals of
   * rows and index entries in {@code ranges}. It opens no view. The body must read no other range.
   */
  public void validateCatalogAndRanges(List<ReadRange> ranges) {
    requireOpen();
    hasReadCatalog = true;
    validatesOnlyRemovals = true;
    ranges.forEach(readRange -> readSet.addRange(readRange.space(), readRange.range()));
  }

  public void addBeforeCommitAction(Consumer<TransactionId> action) {
    requireOpen();
    beforeCommitAction = beforeCommitAction == null ? action : beforeCommitAction.andThen(action);
  }

  @Nullable Consumer<TransactionId> getBeforeCommitAction() {
    return beforeCommitAction;
  }

  boolean isReadOnly() {
    return writes.isEmpty() && guards.isEmpty();
  }

  /**
   * Returns whether a commit makes the leader check everything that the body has observed. It does
   * not check the revision, nor the progress of a build in the catalog.
   */
  boolean isValidatedByCommit() {
    return !isReadOnly() && !hasReadCatalog && !hasReadRevision;
  }

  CommitPayload buildPayload(RetryTiming timing, String reason) {
    if (writeValidationRevision > 0) {
      writes.forEach(this::addToReadSet);
    }
    List<byte[]> readKeys = readSet.getKeys();
    List<ReadRange> readRanges = readSet.getRanges();
    readKeys.forEach(key -> limits.addItem(key.length));
    readRanges.forEach(readRange -> limits.addItem(RequestLimits.getRangeBytes(readRange.range())));
    boolean hasReads = !readKeys.isEmpty() || !readRanges.isEmpty() || hasReadCatalog;
    long readRevision = hasReads && base != null ? base.getRevision() : writeValidationRevision;
    return new CommitPayload(
        readRevision,
        readKeys,
        readRanges,
        hasReadCatalog,
        validatesOnlyRemovals,
        guards,
        writes,
        limits.getByteCount(),
        timing,
        reason);
  }

  @Override
  public void checkStaleness() {
    if (base != null) {
      base.checkStaleness();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    if (base != null) {
      base.close();
    }
  }

  private void recordScan(
      int space,
      ScanSummary scan,
      boolean keysOnly,
      Function<KeyRange, List<KeyRange>> excludeHiddenRows) {
    readSet.addRange(space, scan.getConsumedRange());
    if (!keysOnly && space != Keys.ROW_SPACE) {
      readSet.addIndexedRows(space, scan, excludeHiddenRows.apply(scan.getConsumedRange()));
    }
  }

  private void addToReadSet(Write write) {
    if (write instanceof Write.Put put) {
      readSet.addKey(put.key());
    } else if (write instanceof Write.Delete delete) {
      readSet.addKey(delete.key());
    } else if (write instanceof Write.Update update && !(update instanceof Write.Increment)) {
      readSet.addKey(update.key());
    }
  }

  private static IndexCatalog removeIndex(IndexCatalog catalog, String name) {
    IndexDefinition index = catalog.findByName(name);
    return index == null ? catalog : catalog.withoutIndex(index.id());
  }

  private void addWrite(Write write, int byteCount) {
    requireOpen();
    limits.addItem(byteCount);
    writes.add(write);
  }

  private @Nullable StoredRow readBaseRow(byte[] key) {
    StoredRow row = getBase().getRow(key);
    // A key beyond the limit is absent at every revision, so it needs no validation.
    if (key.length <= Limits.MAX_KEY_BYTES) {
      readSet.addKey(key);
    }
    return row;
  }

  private SpaceOverlay getOverlay(int space, KeyRange range) {
    SourceView baseView = getBase();
    SpaceOverlay overlay =
        overlays.computeIfAbsent(
            space, _ -> new SpaceOverlay(space, baseView, writtenRows, this::applyUpdates));
    overlay.applyRelevantUpdates(range);
    return overlay;
  }

  private void applyUpdates(KeyRange keys) {
    writtenRows.applyUpdates(keys, this::readBaseRow);
  }

  private SourceView getBase() {
    requireOpen();
    if (base == null) {
      base = viewOpener.get();
    }
    return base;
  }

  private void requireOpen() {
    if (isClosed) {
      throw new IllegalStateException("the transaction is used after its body has returned");
    }
  }

  /** Notes each entry of the base view before {@code visitor}, which may modify it, receives it. */
  private final class ObservingVisitor implements IndexEntryVisitor {
    private final ScanSummary scan;
    private final boolean keysOnly;
    private final IndexEntryVisitor visitor;

    ObservingVisitor(ScanSummary scan, boolean keysOnly, IndexEntryVisitor visitor) {
      this.scan = scan;
      this.keysOnly = keysOnly;
      this.visitor = visitor;
    }

    @Override
    public void expectMembers(int entryCount) {
      visitor.expectMembers(entryCount);
      if (!keysOnly) {
        observedKeys.reserveKeys(entryCount);
      }
    }

    @Override
    public boolean visitsAllMembers() {
      return visitor.visitsAllMembers();
    }

    @Override
    public boolean readsValues() {
      return !keysOnly;
    }

    @Override
    public boolean visitEntry(byte[] indexKey, StoredRow row) {
      observeEntry(indexKey, row.key(), row.modRevision());
      try {
        return visitor.visitEntry(indexKey, row);
      } catch (RuntimeException e) {
        scan.endAtLastEntry();
        throw e;
      }
    }

    @Override
    public boolean visitFields(
        byte[] indexKey,
        byte[] key,
        byte[] value,
        long createRevision,
        long modRevision,
        long version) {
      observeEntry(indexKey, key, modRevision);
      try {
        return visitor.visitFields(indexKey, key, value, createRevision, modRevision, version);
      } catch (RuntimeException e) {
        scan.endAtLastEntry();
        throw e;
      }
    }

    private void observeEntry(byte[] indexKey, byte[] key, long modRevision) {
      scan.addEntry(indexKey, key, modRevision);
      if (!keysOnly) {
        observedKeys.addKey(key.clone());
      }
    }
  }
}
