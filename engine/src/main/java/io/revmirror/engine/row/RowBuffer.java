package io.revmirror.engine.row;

import io.revmirror.engine.compress.TableRegistry;

/** A reusable heap buffer for reading row versions one after another. */
public final class RowBuffer {
  private final RowSlice slice = new RowSlice();
  private final TableRegistry tables;
  private byte[] buffer = new byte[256];

  public RowBuffer(TableRegistry tables) {
    this.tables = tables;
  }

  /** Returns a copy of {@code version} that is valid until the next call. */
  public RowSlice readVersion(long version) {
    int sliceBytes = RowVersion.getSliceBytes(version);
    if (sliceBytes > buffer.length) {
      buffer = new byte[Math.max(sliceBytes, 2 * buffer.length)];
    }
    return RowVersion.copySlice(version, tables, buffer, slice);
  }
}
