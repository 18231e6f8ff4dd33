package io.revmirror.engine.row;

import io.revmirror.engine.memory.BlockAllocator;

/** A reusable heap buffer for reading row versions one after another. */
public final class RowBuffer {
  private final RowSlice slice = new RowSlice();
  private byte[] buffer = new byte[256];

  /** Returns a copy of {@code version} that is valid until the next call. */
  public RowSlice readVersion(long version) {
    int blockBytes = BlockAllocator.getBlockBytes(version);
    if (blockBytes > buffer.length) {
      buffer = new byte[Math.max(blockBytes, 2 * buffer.length)];
    }
    return RowVersion.copySlice(version, buffer, slice);
  }
}
