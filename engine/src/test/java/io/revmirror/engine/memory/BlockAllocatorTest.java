package io.revmirror.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockAllocatorTest {
  private record Block(long address, byte[] content) {}

  @Test
  void scatteredFreeBlocksAreReusableOnlyUpToTheirSize() {
    for (int payloadBytes : new int[] {100, 4348}) {
      BlockAllocator scattered = new BlockAllocator();
      List<Long> blocks = new ArrayList<>();
      while (scattered.getAllocatedBytes() < 1_000_000) {
        blocks.add(scattered.allocateBlock(payloadBytes));
      }
      assertThat(scattered.findReusablePayloadBytes(200_000)).isNegative();
      for (int index = 0; index < blocks.size(); index += 2) {
        scattered.freeBlock(blocks.get(index));
      }
      assertThat(scattered.findReusablePayloadBytes(200_000)).isEqualTo(payloadBytes);
      for (int index = 1; index < blocks.size(); index += 2) {
        scattered.freeBlock(blocks.get(index));
      }
      assertThat(scattered.findReusablePayloadBytes(200_000)).isGreaterThan(200_000);
      scattered.freeAllRegions();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void blocksNeverOverlapAndEmptyRegionsAreReleased(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    BlockAllocator allocator = new BlockAllocator();
    List<Block> blocks = new ArrayList<>();
    long peakReservedBytes = 0;
    for (int step = 0; step < 20_000 || !blocks.isEmpty(); step++) {
      if (blocks.isEmpty() || (step < 20_000 && random.nextInt(10) < 6)) {
        byte[] content = new byte[random.nextInt(1 << random.nextInt(18))];
        random.nextBytes(content);
        long address = allocator.allocateBlock(content.length);
        assertThat(address % Long.BYTES).isZero();
        NativeMemory.copyFromArray(content, 0, address, content.length);
        blocks.add(new Block(address, content));
      } else {
        Collections.swap(blocks, random.nextInt(blocks.size()), blocks.size() - 1);
        Block block = blocks.removeLast();
        assertThat(NativeMemory.copyToNewArray(block.address, block.content.length))
            .isEqualTo(block.content);
        allocator.freeBlock(block.address);
      }
      peakReservedBytes = Math.max(peakReservedBytes, allocator.getReservedBytes());
    }
    assertThat(allocator.getAllocatedBytes()).isZero();
    assertThat(allocator.getReservedBytes()).isLessThanOrEqualTo(peakReservedBytes / 2);
    allocator.freeAllRegions();
  }
}
