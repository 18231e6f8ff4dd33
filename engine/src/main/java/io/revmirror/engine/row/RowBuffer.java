package io.revmirror.engine.row;

import io.revmirror.engine.compress.CodedValue;
import io.revmirror.engine.compress.TableRegistry;
import io.revmirror.engine.memory.BlockAllocator;
import org.jspecify.annotations.Nullable;

/** A reusable heap buffer for reading row versions one after another. */
public final class RowBuffer {
  private final RowSlice slice = new RowSlice();
  private final CodedValue codedValue = new CodedValue();
  private final TableRegistry tables;
  private byte[] buffer = new byte[256];
  private byte[] codedBuffer = new byte[0];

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

  /** Returns a copy of the value that is valid until the next call, or null if it is not coded. */
  public @Nullable CodedValue readCodedValue(long version) {
    if (!VersionHeader.isCoded(version)) {
      return null;
    }
    int blockBytes = BlockAllocator.getBlockBytes(version);
    if (blockBytes > codedBuffer.length) {
      codedBuffer = new byte[2 * blockBytes];
    }
    return RowVersion.copyCodedValue(version, codedBuffer, codedValue);
  }
}
