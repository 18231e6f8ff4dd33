package io.revmirror.server.service;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.read.CatalogReply;
import io.revmirror.protocol.read.CatalogRequest;
import io.revmirror.protocol.read.CountReply;
import io.revmirror.protocol.read.CountRequest;
import io.revmirror.protocol.read.GetReply;
import io.revmirror.protocol.read.GetRequest;
import io.revmirror.protocol.read.IndexedPointer;
import io.revmirror.protocol.read.MultiGetReply;
import io.revmirror.protocol.read.MultiGetRequest;
import io.revmirror.protocol.read.PrefixCatalogReply;
import io.revmirror.protocol.read.PrefixCatalogRequest;
import io.revmirror.protocol.read.PreviousRowsReply;
import io.revmirror.protocol.read.PreviousRowsRequest;
import io.revmirror.protocol.read.ScanReply;
import io.revmirror.protocol.read.ScanRequest;
import io.revmirror.protocol.read.ScannedRow;
import io.revmirror.protocol.read.ViewRequest;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.validation.RequestSizes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Executes reads on a view, within the key prefixes of one identity. */
final class ViewReader {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_ROW_COUNT = 4096;
  private static final int MAX_SHORT_SCAN_ROW_COUNT = 128;
  private static final byte[] NO_INDEX_KEY = {};

  private final Identity identity;

  ViewReader(Identity identity) {
    this.identity = identity;
  }

  static long estimateBytes(ViewRequest request) {
    return switch (request) {
      case GetRequest get -> get.key().length;
      case MultiGetRequest get -> get.keys().stream().mapToLong(key -> key.length).sum();
      case PreviousRowsRequest previous ->
          previous.changes().stream().mapToLong(change -> change.key().length).sum();
      case ScanRequest scan -> RequestSizes.getRangeBytes(scan.range());
      case CountRequest count -> RequestSizes.getRangeBytes(count.range());
      case CatalogRequest _, PrefixCatalogRequest _ -> 0;
    };
  }

  static boolean isLongRead(EngineView view, ViewRequest request) {
    if (request instanceof PreviousRowsRequest previous) {
      return previous.changes().size() > MAX_SHORT_SCAN_ROW_COUNT;
    }
    return request instanceof ScanRequest scan
        && scan.limit() > MAX_SHORT_SCAN_ROW_COUNT
        && countRange(view, scan.space(), scan.range()) > MAX_SHORT_SCAN_ROW_COUNT;
  }

  Message executeRead(EngineView view, ViewRequest request) {
    return switch (request) {
      case GetRequest get ->
          identity.canReadKey(get.key())
              ? new GetReply(view.getRevision(), view.getRow(get.key()))
              : AccessPolicy.createPrefixDenial(identity);
      case MultiGetRequest get ->
          get.keys().stream().allMatch(identity::canReadKey)
              ? readRows(view, get.keys())
              : AccessPolicy.createPrefixDenial(identity);
      case PreviousRowsRequest previous ->
          previous.changes().stream().allMatch(change -> identity.canReadKey(change.key()))
              ? readPreviousRows(view, previous.changes())
              : AccessPolicy.createPrefixDenial(identity);
      case ScanRequest scan ->
          readRange(view, scan.space(), scan.range(), () -> scanPage(view, scan));
      case CountRequest count ->
          readRange(
              view,
              count.space(),
              count.range(),
              () ->
                  new CountReply(
                      view.getRevision(), countRange(view, count.space(), count.range())));
      case PrefixCatalogRequest _ ->
          new PrefixCatalogReply(
              view.getRevision(),
              view.getCatalog().prefixes().entries().stream()
                  .filter(entry -> identity.canReadRange(KeyRange.ofPrefix(entry.prefix())))
                  .toList());
      case CatalogRequest catalog ->
          new CatalogReply(
              view.getRevision(),
              getReadableCatalog(view.getCatalog()),
              listHiddenIndexPointers(view.getCatalog(), new HashSet<>(catalog.memberNames())));
    };
  }

  private static MultiGetReply readRows(EngineView view, List<byte[]> keys) {
    view.prefetchRows(keys);
    List<StoredRow> rows = new ArrayList<>();
    int keyCount = 0;
    int sizeBytes = 0;
    while (keyCount < keys.size() && sizeBytes < MAX_PAGE_BYTES) {
      StoredRow row = view.getRow(keys.get(keyCount++));
      if (row != null) {
        rows.add(row);
        sizeBytes += row.key().length + row.value().length;
      }
    }
    return new MultiGetReply(view.getRevision(), keyCount, rows);
  }

  private static Message readPreviousRows(
      EngineView view, List<PreviousRowsRequest.Change> changes) {
    List<PreviousRowsReply.Entry> rows = new ArrayList<>();
    int sizeBytes = 0;
    while (rows.size() < changes.size() && sizeBytes < MAX_PAGE_BYTES) {
      PreviousRowsRequest.Change change = changes.get(rows.size());
      if (change.revision() > view.getRevision()) {
        return new Failure(
            ErrorCode.FUTURE_REVISION,
            "revision %d is above the current revision %d"
                .formatted(change.revision(), view.getRevision()));
      }
      if (change.revision() <= view.getOldestRowRevision()) {
        return new Failure(
            ErrorCode.COMPACTED,
            "the rows that revision %d replaced precede the row history, which starts at %d"
                .formatted(change.revision(), view.getOldestRowRevision()));
      }
      StoredRow row = view.getRowsAt(change.revision() - 1).getRow(change.key());
      rows.add(new PreviousRowsReply.Entry(row));
      sizeBytes += row == null ? 0 : row.key().length + row.value().length;
    }
    return new PreviousRowsReply(view.getRevision(), rows);
  }

  private Message readRange(EngineView view, int space, KeyRange range, Supplier<Message> read) {
    if (space == Keys.ROW_SPACE) {
      return identity.canReadRange(range) ? read.get() : AccessPolicy.createPrefixDenial(identity);
    }
    IndexDefinition index = view.getCatalog().findById(space);
    if (index == null) {
      return new Failure(ErrorCode.INDEX_NOT_FOUND, "no index has id " + space);
    }
    if (!AccessPolicy.canReadIndex(identity, index)) {
      return AccessPolicy.createPrefixDenial(identity);
    }
    return switch (index.getQueryState()) {
      case READY -> read.get();
      case BUILDING -> new Failure(ErrorCode.INDEX_NOT_READY, index.describeUnavailability());
      case FAILED -> new Failure(ErrorCode.INDEX_FAILED, index.describeUnavailability());
    };
  }

  private IndexCatalog getReadableCatalog(IndexCatalog catalog) {
    return new IndexCatalog(
        catalog.definitions().stream()
            .filter(index -> AccessPolicy.canReadIndex(identity, index))
            .toList(),
        catalog.nextIndexId());
  }

  /** Discloses neither the number of hidden indexes, their key prefixes nor other member names. */
  private List<IndexedPointer> listHiddenIndexPointers(
      IndexCatalog catalog, Set<String> memberNames) {
    Set<IndexedPointer> pointers =
        new TreeSet<>(
            Comparator.comparing(IndexedPointer::keyPrefix, Keys.ORDER)
                .thenComparing(IndexedPointer::pointer));
    for (IndexDefinition index : catalog.definitions()) {
      for (byte[] keyPrefix : AccessPolicy.listPrefixesUnderHiddenIndex(identity, index)) {
        IndexedPointer.streamPointers(index)
            .map(indexed -> new IndexedPointer(keyPrefix, indexed.truncateToNames(memberNames)))
            .forEach(pointers::add);
      }
    }
    return List.copyOf(pointers);
  }

  private static long countRange(EngineView view, int space, KeyRange range) {
    return space == Keys.ROW_SPACE ? view.countRows(range) : view.countIndex(space, range);
  }

  /** Visits one row more than the page holds, to learn whether the range continues. */
  private static ScanReply scanPage(EngineView view, ScanRequest request) {
    PageBuilder page = new PageBuilder(Math.min(request.limit(), MAX_PAGE_ROW_COUNT));
    long visitLimit = page.maxRowCount + 1L;
    if (request.space() == Keys.ROW_SPACE) {
      view.scanRows(
          request.range(), request.reverse(), visitLimit, row -> page.tryAddRow(NO_INDEX_KEY, row));
    } else {
      view.scanIndex(
          request.space(), request.range(), request.reverse(), visitLimit, page::tryAddRow);
    }
    if (request.keysOnly()) {
      page.rows.replaceAll(ViewReader::removeValue);
    }
    return new ScanReply(view.getRevision(), page.rows, page.hasMore);
  }

  private static ScannedRow removeValue(ScannedRow member) {
    return new ScannedRow(
        member.indexKey(), new StoredRow(member.row().key(), new byte[0], 0, 0, 0));
  }

  private static final class PageBuilder {
    final int maxRowCount;
    final List<ScannedRow> rows = new ArrayList<>();
    int sizeBytes;
    boolean hasMore;

    PageBuilder(int maxRowCount) {
      this.maxRowCount = maxRowCount;
    }

    boolean tryAddRow(byte[] indexKey, StoredRow row) {
      hasMore = rows.size() == maxRowCount || sizeBytes >= MAX_PAGE_BYTES;
      if (!hasMore) {
        rows.add(new ScannedRow(indexKey, row));
        sizeBytes += indexKey.length + row.key().length + row.value().length;
      }
      return !hasMore;
    }
  }
}
