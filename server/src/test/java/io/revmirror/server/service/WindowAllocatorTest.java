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

  @Test
  void clientWithMoreRequestsGetsItsProportionUntilItSendsFewer() {
    int writerId = 100;
    addBusyClients(30);
    for (int count = 0; count < 10; count++) {
      allocator.allocateWindow(writerId, 0);
    }

    long secondIntervalNanos = MILLISECONDS.toNanos(250);
    assertThat(allocator.allocateWindow(writerId, secondIntervalNanos)).isEqualTo(256);
    for (int clientId = 0; clientId < 31; clientId++) {
      assertThat(allocator.allocateWindow(clientId, secondIntervalNanos)).isEqualTo(32);
    }
    assertThat(allocator.allocateWindow(writerId, MILLISECONDS.toNanos(500))).isEqualTo(32);
  }

  private void addBusyClients(int clientCount) {
    for (int clientId = 0; clientId < clientCount; clientId++) {
      allocator.allocateWindow(clientId, 0);
    }
  }
}
