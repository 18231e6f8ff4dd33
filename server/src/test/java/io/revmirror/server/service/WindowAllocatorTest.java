package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowAllocatorTest {
  private final WindowAllocator allocator = new WindowAllocator();

  @ParameterizedTest
  @CsvSource({"1, 512", "8, 128", "9, 112", "41, 24", "60, 16", "300, 16"})
  void busyClientsShareOneTotal(int clientCount, int expectedSize) {
    addBusyClients(clientCount);

    assertThat(allocator.allocateWindow(0, 0)).isEqualTo(expectedSize);
  }

  @Test
  void clientCountsUntilTheEndOfTheNextInterval() {
    addBusyClients(30);

    assertThat(allocator.allocateWindow(0, MILLISECONDS.toNanos(499))).isEqualTo(32);
    assertThat(allocator.allocateWindow(0, MILLISECONDS.toNanos(500))).isEqualTo(512);
  }

  private void addBusyClients(int clientCount) {
    for (int clientId = 0; clientId < clientCount; clientId++) {
      allocator.allocateWindow(clientId, 0);
    }
  }
}
