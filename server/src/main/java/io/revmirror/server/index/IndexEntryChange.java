package io.revmirror.server.index;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.NullEncoding;

/**
 * A row joining or leaving an index entry, or being written within it.
 *
 * @param delta 1 if the row joins, -1 if it leaves, 0 if it stays
 */
public record IndexEntryChange(IndexDefinition index, byte[] indexKey, byte[] key, int delta) {
  public boolean hasNullField() {
    return NullEncoding.hasNullField(index.spec(), indexKey);
  }

  public int getTreeId() {
    return hasNullField() ? IndexTrees.getNullTreeId(index.id()) : index.id();
  }

  public byte[] buildPosition() {
    return Keys.concat(indexKey, key);
  }
}
