package io.revmirror.client.internal.remote;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.client.internal.read.SourceView;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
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
import io.revmirror.protocol.read.ScanReply;
import io.revmirror.protocol.read.ScanRequest;
import io.revmirror.protocol.read.ScannedRow;
import io.revmirror.protocol.rpc.RpcConnection;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A view that one store node holds. The first request opens it, so a single read costs one round
 * trip. Every later reply must carry the same revision, or the view has expired (P4).
 */
final class RemoteView implements SourceView {
  private static final int MAX_PAGE_ROWS = 8192;
  private static final int MAX_CACHED_BYTES = 2 << 20;

  private final RemoteBackend backend;
  private final ReadRouter router;
  private final long viewId;
  private final long minRevision;
  private final long requestedRevision;
  private final boolean isTransaction;

  /** The first rows read. A read-modify-write needs them again, to keep unknown JSON members. */
  private final Map<ByteBuffer, StoredRow> cachedRows = new HashMap<>();

  /** The result of the last prefetch, with null for an absent row. */
  private final Map<ByteBuffer, @Nullable StoredRow> prefetchedRows = new HashMap<>();

  private long cachedBytes;
  private @Nullable RpcConnection connection;
  private @Nullable IndexCatalog catalog;
  private long revision;
  private long openedNanos;
  private boolean isClosed;

  RemoteView(
      RemoteBackend backend,
      ReadRouter router,
      long viewId,
      long minRevision,
      long requestedRevision,
      boolean isTransaction) {
    this.isTransaction = isTransaction;
    this.backend = backend;
    this.router = router;
    this.viewId = viewId;
    this.minRevision = minRevision;
    this.requestedRevision = requestedRevision;
  }

  @Override
  public long getRevision() {
    requireOpen();
    if (revision == 0) {
      getCatalog();
    }
    return revision;
  }

  @Override
  public UUID getClusterId() {
    long _ = getRevision(); // Opens the view.
    return requireNonNull(connection).getWelcome().clusterId();
  }

  @Override
  public PrefixCatalog getPrefixCatalog() {
    PrefixCatalogRequest request = new PrefixCatalogRequest(viewId);
    return new PrefixCatalog(
        sendRequest(request, PrefixCatalogReply.class, PrefixCatalogReply::revision).entries());
  }

  @Override
  public IndexCatalog getCatalog() {
    requireOpen();
    return catalog == null ? fetchCatalog(List.of()).catalog() : catalog;
  }

  @Override
  public List<IndexedPointer> listHiddenIndexPointers(List<String> memberNames) {
    return fetchCatalog(memberNames).hiddenIndexPointers();
  }

  @Override
  public void requireOrderedRevisions(long createRevision, long modRevision) {
    backend.requireOrderedRevisions(createRevision, modRevision, revision);
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    requireOpen();
    ByteBuffer wrappedKey = ByteBuffer.wrap(key);
    StoredRow cached = cachedRows.get(wrappedKey);
    if (cached != null) {
      return RowSource.copyRow(cached);
    }
    if (!isValidKey(key)) {
      return null;
    }
    StoredRow row =
        prefetchedRows.containsKey(wrappedKey)
            ? takePrefetchedRow(wrappedKey)
            : sendRequest(new GetRequest(viewId, key), GetReply.class, GetReply::revision).row();
    if (row != null) {
      cacheRow(row);
    }
    return row;
  }

  @Override
  public void prefetchRows(List<byte[]> keys) {
    requireOpen();
    List<byte[]> requestedKeys =
        keys.stream()
            .filter(key -> isValidKey(key) && !cachedRows.containsKey(ByteBuffer.wrap(key)))
            .map(byte[]::clone)
            .toList();
    if (requestedKeys.stream().map(ByteBuffer::wrap).allMatch(prefetchedRows::containsKey)) {
      return;
    }
    MultiGetReply reply =
        sendRequest(
            new MultiGetRequest(viewId, requestedKeys),
            MultiGetReply.class,
            MultiGetReply::revision);
    prefetchedRows.clear();
    for (byte[] key : requestedKeys.subList(0, reply.keyCount())) {
      prefetchedRows.put(ByteBuffer.wrap(key), null);
    }
    reply.rows().forEach(row -> prefetchedRows.replace(ByteBuffer.wrap(row.key()), row));
  }

  @Override
  public void scanMembers(
      int space,
      KeyRange range,
      boolean reverse,
      long limit,
      boolean keysOnly,
      IndexEntryVisitor visitor) {
    ScanReply page =
        sendRequest(
            createPageRequest(space, range, reverse, limit, keysOnly),
            ScanReply.class,
            ScanReply::revision);
    long remainingCount = limit - page.rows().size();
    while (page.hasMore() && remainingCount > 0) {
      requireOpen();
      ScannedRow last = page.rows().getLast();
      KeyRange remainingRange =
          range.getRemainingRange(Keys.concat(last.indexKey(), last.row().key()), reverse);
      // The node prepares the next page while the visitor consumes this one.
      CompletableFuture<ScanReply> nextPage =
          router.continueView(
              requireNonNull(connection),
              createPageRequest(space, remainingRange, reverse, remainingCount, keysOnly),
              ScanReply.class);
      if (!visitPage(page, keysOnly, visitor)) {
        return;
      }
      page = waitForReply(nextPage, ScanReply::revision);
      remainingCount -= page.rows().size();
    }
    visitPage(page, keysOnly, visitor);
  }

  @Override
  public long countMembers(int space, KeyRange range) {
    return sendRequest(
            new CountRequest(viewId, space, range), CountReply.class, CountReply::revision)
        .count();
  }

  @Override
  public void checkStaleness() {
    if (revision != 0) {
      backend.checkStaleness(revision, openedNanos);
    }
  }

  @Override
  public void close() {
    if (!isClosed && connection != null) {
      router.closeView(connection, viewId);
    }
    isClosed = true;
  }

  /** Returns when the request that opened this view was sent. */
  long getOpenedNanos() {
    return openedNanos;
  }

  private CatalogReply fetchCatalog(List<String> memberNames) {
    CatalogReply reply =
        sendRequest(
            new CatalogRequest(viewId, memberNames), CatalogReply.class, CatalogReply::revision);
    catalog = reply.catalog();
    return reply;
  }

  private <R extends Message> R sendRequest(
      Message request, Class<R> replyType, ToLongFunction<R> revisionGetter) {
    requireOpen();
    if (connection == null) {
      ReadRouter.OpenedView<R> opened =
          Futures.joinFuture(
              router.openView(viewId, isTransaction, request, replyType, revisionGetter));
      connection = opened.connection();
      long openedRevision = revisionGetter.applyAsLong(opened.reply());
      backend.acceptRevision(openedRevision, minRevision, requestedRevision);
      openedNanos = opened.sentNanos();
      revision = openedRevision;
      return opened.reply();
    }
    return waitForReply(router.continueView(connection, request, replyType), revisionGetter);
  }

  private <R> R waitForReply(CompletableFuture<R> call, ToLongFunction<R> revisionGetter) {
    R reply = Futures.joinFuture(call);
    if (revisionGetter.applyAsLong(reply) != revision) {
      throw Failures.fromCode(
          ErrorCode.VIEW_EXPIRED, "the node no longer holds the view of revision " + revision);
    }
    return reply;
  }

  private ScanRequest createPageRequest(
      int space, KeyRange range, boolean reverse, long limit, boolean keysOnly) {
    return new ScanRequest(
        viewId, space, range, reverse, (int) Math.min(limit, MAX_PAGE_ROWS), keysOnly);
  }

  private boolean visitPage(ScanReply page, boolean keysOnly, IndexEntryVisitor visitor) {
    for (ScannedRow member : page.rows()) {
      requireOpen();
      if (!keysOnly) {
        cacheRow(member.row());
      }
      if (!visitor.visitEntry(member.indexKey(), member.row())) {
        return false;
      }
    }
    return true;
  }

  /** Removes a present row, because the application may modify its arrays. */
  private @Nullable StoredRow takePrefetchedRow(ByteBuffer key) {
    return prefetchedRows.get(key) == null ? null : prefetchedRows.remove(key);
  }

  private static boolean isValidKey(byte[] key) {
    return key.length > 0 && key.length <= Limits.MAX_KEY_BYTES;
  }

  private void cacheRow(StoredRow row) {
    cachedBytes += (long) row.key().length + row.value().length;
    if (cachedBytes <= MAX_CACHED_BYTES) {
      StoredRow copy = RowSource.copyRow(row);
      cachedRows.put(ByteBuffer.wrap(copy.key()), copy);
    }
  }

  private void requireOpen() {
    if (isClosed) {
      throw new IllegalStateException("the view is closed");
    }
  }
}
