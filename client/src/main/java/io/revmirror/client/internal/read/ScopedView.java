package io.revmirror.client.internal.read;

import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The only path from a reader to the copy of a partial mirror, in which an unmirrored key looks
 * absent (P13). A method that {@link RowSource} gains either reads through the checked ones here,
 * or does not compile until it is added. A full mirror's views are not wrapped.
 */
public final class ScopedView implements SourceView {
  private final SourceView view;
  private final ScopeCheck scopeCheck;

  public ScopedView(SourceView view, ScopeCheck scopeCheck) {
    this.view = view;
    this.scopeCheck = scopeCheck;
  }

  @Override
  public ScopeCheck getScopeCheck() {
    return scopeCheck;
  }

  @Override
  public long getRevision() {
    return view.getRevision();
  }

  @Override
  public UUID getClusterId() {
    return view.getClusterId();
  }

  @Override
  public IndexCatalog getCatalog() {
    return view.getCatalog();
  }

  @Override
  public void requireOrderedRevisions(long createRevision, long modRevision) {
    view.requireOrderedRevisions(createRevision, modRevision);
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    scopeCheck.requireKey(key);
    return view.getRow(key);
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    scopeCheck.requireKey(key);
    return view.getValue(key);
  }

  @Override
  public byte[] @Nullable [] getValues(List<byte[]> keys) {
    keys.forEach(scopeCheck::requireKey);
    return view.getValues(keys);
  }

  /** A prefetch has no result, so any key is allowed. */
  @Override
  public void prefetchRows(List<byte[]> keys) {
    view.prefetchRows(keys);
  }

  @Override
  public void scanMembers(
      int space,
      KeyRange range,
      boolean reverse,
      long limit,
      boolean keysOnly,
      IndexEntryVisitor visitor) {
    requireMembers(space, range);
    view.scanMembers(space, range, reverse, limit, keysOnly, visitor);
  }

  @Override
  public long countMembers(int space, KeyRange range) {
    requireMembers(space, range);
    return view.countMembers(space, range);
  }

  @Override
  public void checkStaleness() {
    view.checkStaleness();
  }

  @Override
  public void close() {
    view.close();
  }

  private void requireMembers(int space, KeyRange range) {
    if (space == Keys.ROW_SPACE) {
      scopeCheck.requireRange(range);
    } else {
      IndexDefinition index = view.getCatalog().findById(space);
      scopeCheck.requireIndex(index == null ? "#" + space : index.spec().name(), index);
    }
  }
}
