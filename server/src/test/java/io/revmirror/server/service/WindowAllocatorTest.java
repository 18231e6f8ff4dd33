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
  void backloggedClientsShareOneTotal(int clientCount, int expectedSize) {
    addBackloggedClients(clientCount);

    assertThat(allocator.allocateWindow(0, true, 0)).isEqualTo(expectedSize);
  }

  @Test
  void clientCountsUntilTheEndOfTheNextInterval() {
    addBackloggedClients(30);

    assertThat(allocator.allocateWindow(0, true, MILLISECONDS.toNanos(499))).isEqualTo(32);
    assertThat(allocator.allocateWindow(0, true, MILLISECONDS.toNanos(500))).isEqualTo(512);
  }

  @Test
  void clientWithMoreRequestsGetsItsProportionUntilItSendsFewer() {
    int writerId = 100;
    addBackloggedClients(30);
    for (int count = 0; count < 10; count++) {
      allocator.allocateWindow(writerId, true, 0);
    }

    long secondIntervalNanos = MILLISECONDS.toNanos(250);
    assertThat(allocator.allocateWindow(writerId, true, secondIntervalNanos)).isEqualTo(256);
    for (int clientId = 0; clientId < 31; clientId++) {
      assertThat(allocator.allocateWindow(clientId, true, secondIntervalNanos)).isEqualTo(32);
    }
    assertThat(allocator.allocateWindow(writerId, true, MILLISECONDS.toNanos(500))).isEqualTo(32);
  }

  @ParameterizedTest
  @CsvSource({"1, 512", "4, 256", "12, 80", "59, 16"})
  void clientWithABacklogSharesTheTotalOnlyWithBackloggedClients(
      int backloggedCount, int expectedSize) {
    for (int clientId = 0; clientId < 60; clientId++) {
      allocator.allocateWindow(clientId, clientId < backloggedCount, 0);
    }

    assertThat(allocator.allocateWindow(0, true, 0)).isEqualTo(expectedSize);
    assertThat(allocator.allocateWindow(59, false, 0)).isEqualTo(16);
  }

  @Test
  void backlogCountsUntilTheEndOfTheNextInterval() {
    allocator.allocateWindow(0, true, 0);
    long secondIntervalNanos = MILLISECONDS.toNanos(250);
    for (int clientId = 1; clientId < 60; clientId++) {
      allocator.allocateWindow(clientId, false, secondIntervalNanos);
    }

    assertThat(allocator.allocateWindow(0, false, secondIntervalNanos)).isEqualTo(512);
    assertThat(allocator.allocateWindow(0, false, 2 * secondIntervalNanos)).isEqualTo(16);
  }

  private void addBackloggedClients(int clientCount) {
    for (int clientId = 0; clientId < clientCount; clientId++) {
      allocator.allocateWindow(clientId, true, 0);
    }
  }
}
