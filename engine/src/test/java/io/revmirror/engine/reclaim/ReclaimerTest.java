package io.revmirror.engine.reclaim;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.memory.BlockAllocator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader that is suspended in the middle of an access, which a race rarely produces. */
class ReclaimerTest {
  @AutoClose("freeAllRegions")
  private final BlockAllocator allocator = new BlockAllocator();

  private final PinTable pins = new PinTable();
  private final Reclaimer reclaimer = new Reclaimer(allocator, pins);
  private final List<Long> disposedBlocks = new ArrayList<>();

  @ParameterizedTest(name = "released {0}")
  @ValueSource(booleans = {false, true})
  void accessInProgressProtectsAnExpiredOrReleasedPin(boolean isReleased) {
    Pin pin = pins.pinEpoch(0);
    assertThat(pin.tryBeginAccess()).isTrue();
    long block = allocator.allocateBlock(100);
    reclaimer.retireBlock(GarbageKind.ROW_VERSION, block);
    if (isReleased) {
      pin.release();
    }
    publishWithoutRetention();
    publishWithoutRetention();
    assertThat(pin.tryBeginAccess()).isFalse();
    assertThat(disposedBlocks).isEmpty();

    pin.endAccess();
    publishWithoutRetention();
    assertThat(disposedBlocks).containsExactly(block);
  }

  @Test
  void closingWaitsForAnAccessInProgress() throws InterruptedException {
    Pin pin = pins.pinEpoch(0);
    assertThat(pin.tryBeginAccess()).isTrue();
    Thread closer = Thread.ofPlatform().start(pins::expireAllAndAwaitAccesses);
    closer.join(200);
    assertThat(closer.isAlive()).isTrue();
    pin.endAccess();
    closer.join();
    assertThat(pin.tryBeginAccess()).isFalse();
  }

  private void publishWithoutRetention() {
    reclaimer.advanceEpoch();
    reclaimer.runStep((_, block) -> disposedBlocks.add(block), 0);
  }
}
