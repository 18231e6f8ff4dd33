package io.revmirror.engine.disk;

import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The content of a simulated file: what reads see, and what a power loss would leave. */
final class SimulatedInode {
  private static final int SECTOR_BYTES = 512;

  private final BitSet dirtySectors = new BitSet();
  private byte[] cachedBytes;
  private byte[] durableBytes;
  private int size;
  private int durableSize;

  /** Creates a file whose {@code content} is durable. */
  SimulatedInode(byte[] content) {
    cachedBytes = content.clone();
    durableBytes = content.clone();
    size = content.length;
    durableSize = content.length;
  }

  int getSize() {
    return size;
  }

  byte[] read(int position, int length) {
    return Arrays.copyOfRange(cachedBytes, position, position + length);
  }

  void write(int position, byte[] source, int offset, int length) {
    int end = position + length;
    if (end > cachedBytes.length) {
      cachedBytes = Arrays.copyOf(cachedBytes, Math.max(end, 2 * cachedBytes.length));
      durableBytes = Arrays.copyOf(durableBytes, cachedBytes.length);
    }
    System.arraycopy(source, offset, cachedBytes, position, length);
    markDirty(position, end);
    size = Math.max(size, end);
  }

  void truncate(int newSize) {
    if (newSize < size) {
      Arrays.fill(cachedBytes, newSize, size, (byte) 0);
      markDirty(newSize, size);
      size = newSize;
    }
  }

  void sync() {
    dirtySectors.stream().forEach(this::persistSector);
    dirtySectors.clear();
    durableSize = size;
  }

  /** As on Linux after a failed sync: the content stays readable but will never be written. */
  void markClean() {
    dirtySectors.clear();
  }

  /** Keeps each unsynced sector, and an unsynced size, with {@code survivalProbability}. */
  void losePower(RandomGenerator random, double survivalProbability) {
    dirtySectors.stream()
        .filter(_ -> random.nextDouble() < survivalProbability)
        .forEach(this::persistSector);
    dirtySectors.clear();
    size = random.nextDouble() < survivalProbability ? size : durableSize;
    durableSize = size;
    Arrays.fill(durableBytes, size, durableBytes.length, (byte) 0);
    cachedBytes = durableBytes.clone();
  }

  void flipBit(int position, int bit) {
    cachedBytes[position] ^= (byte) (1 << bit);
    durableBytes[position] ^= (byte) (1 << bit);
  }

  private void markDirty(int from, int toExclusive) {
    dirtySectors.set(from / SECTOR_BYTES, Math.ceilDiv(toExclusive, SECTOR_BYTES));
  }

  private void persistSector(int sector) {
    int position = sector * SECTOR_BYTES;
    System.arraycopy(
        cachedBytes,
        position,
        durableBytes,
        position,
        Math.min(SECTOR_BYTES, cachedBytes.length - position));
  }
}
