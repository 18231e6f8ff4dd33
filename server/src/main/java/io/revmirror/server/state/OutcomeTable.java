package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A revision or a time for each of a session's sequences, in encoded blocks, because closed clients
 * leave millions of them. Sequences arrive almost in order, so most insertions append to the last
 * block. Any other change copies one block, and encodes only the entries next to the change.
 */
final class OutcomeTable {
  static final long ABSENT = -1;

  /** Appends end a block at this size, and insertions split it at twice the size. */
  private static final int FULL_BLOCK_SIZE = 128;

  private static final int INITIAL_BLOCK_BYTES = 16;

  /** None is empty, and only the last is modified in place. */
  private final List<OutcomeBlock> blocks = new ArrayList<>();

  private int size;
  private int encodedBytes;

  /** Fills this empty table. The tables share the blocks that neither modifies. */
  void copyFrom(OutcomeTable source) {
    blocks.addAll(source.blocks);
    if (!blocks.isEmpty()) {
      blocks.set(blocks.size() - 1, blocks.getLast().createCopy());
    }
    size = source.size;
    encodedBytes = source.encodedBytes;
  }

  /** Adds the entries that {@link #writeTo} wrote. */
  void readFrom(ByteReader reader) {
    OutcomeBlock.readEntries(
        reader,
        reader.readVarInt(),
        (sequence, value) -> {
          putValue(sequence, value);
          return true;
        });
  }

  /** Writes all entries as one block, so that the encoding does not depend on their history. */
  void writeTo(ByteWriter writer) {
    OutcomeBlock merged = new OutcomeBlock(getEncodedBytes() + INITIAL_BLOCK_BYTES);
    visitEntries(merged::appendEntry);
    merged.writeTo(writer);
  }

  int getSize() {
    return size;
  }

  /** Returns at least the size of the entries in {@link #writeTo}. */
  int getEncodedBytes() {
    // The first entry of a block may take one more byte when it follows another.
    return encodedBytes + blocks.size();
  }

  void visitEntries(OutcomeBlock.Visitor visitor) {
    for (OutcomeBlock block : blocks) {
      if (!block.visitEntries(visitor)) {
        return;
      }
    }
  }

  /** Returns the value of {@code sequence}, or {@link #ABSENT}. */
  long findValue(long sequence) {
    int index = findBlockIndex(sequence);
    return index == blocks.size() ? ABSENT : blocks.get(index).findValue(sequence);
  }

  /** Adds or replaces the entry of {@code sequence}. {@code value} is not negative. */
  void putValue(long sequence, long value) {
    int index = findBlockIndex(sequence);
    if (index == blocks.size()) {
      appendEntry(sequence, value);
      return;
    }
    OutcomeBlock block = blocks.get(index).withEntry(sequence, value);
    if (block.getSize() < 2 * FULL_BLOCK_SIZE) {
      OutcomeBlock replaced = blocks.set(index, block);
      size += block.getSize() - replaced.getSize();
      encodedBytes += block.getEncodedBytes() - replaced.getEncodedBytes();
    } else {
      OutcomeTable halves = new OutcomeTable();
      block.visitEntries(halves::appendEntry);
      replaceBlocks(index, index + 1, halves.blocks);
    }
  }

  void removeThrough(long sequence) {
    int index = findBlockIndex(sequence);
    if (index == blocks.size()) {
      replaceBlocks(0, index, List.of());
      return;
    }
    OutcomeBlock remainder = blocks.get(index).copyEntriesAfter(sequence);
    replaceBlocks(0, index + 1, remainder.getSize() == 0 ? List.of() : List.of(remainder));
  }

  /** Returns the index of the first block that reaches {@code sequence}, or the block count. */
  private int findBlockIndex(long sequence) {
    int high = blocks.size();
    int low = high > 0 && sequence > blocks.getLast().getLastSequence() ? high : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (blocks.get(middle).getLastSequence() < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean appendEntry(long sequence, long value) {
    if (blocks.isEmpty()) {
      blocks.add(new OutcomeBlock(INITIAL_BLOCK_BYTES));
    } else if (blocks.getLast().getSize() >= FULL_BLOCK_SIZE) {
      blocks.set(blocks.size() - 1, blocks.getLast().createCopy());
      blocks.add(new OutcomeBlock(INITIAL_BLOCK_BYTES));
    }
    OutcomeBlock last = blocks.getLast();
    encodedBytes -= last.getEncodedBytes();
    last.appendEntry(sequence, value);
    encodedBytes += last.getEncodedBytes();
    size++;
    return true;
  }

  private void replaceBlocks(int fromIndex, int toIndex, List<OutcomeBlock> replacement) {
    List<OutcomeBlock> replaced = blocks.subList(fromIndex, toIndex);
    for (OutcomeBlock block : replaced) {
      size -= block.getSize();
      encodedBytes -= block.getEncodedBytes();
    }
    replaced.clear();
    replaced.addAll(replacement);
    for (OutcomeBlock block : replacement) {
      size += block.getSize();
      encodedBytes += block.getEncodedBytes();
    }
  }
}
