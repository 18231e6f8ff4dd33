package io.revmirror.bench.network;

import io.revmirror.bench.system.Timing;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Forwards one direction of a connection, in order, under the conditions of both machines' links.
 *
 * <p>A proxy cannot drop bytes, so it emulates what TCP makes of a lost segment: the stream is held
 * until the sender's next write reveals the gap, or for the minimum retransmission timeout. The
 * congestion window is not emulated.
 */
final class ProxyStream {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int SEGMENT_BYTES = 1448;
  private static final int RETRANSMISSION_TIMEOUT_MILLIS = 200;

  /** Bounds the delayed bytes, as TCP's window does. */
  private static final int WINDOW_BYTES = 4 << 20;

  private final Socket input;
  private final MachineLink sender;
  private final Socket output;
  private final MachineLink receiver;
  private final byte[] buffer = new byte[2 * BUFFER_BYTES];
  private final Semaphore windowBytes = new Semaphore(WINDOW_BYTES);

  ProxyStream(Socket input, MachineLink sender, Socket output, MachineLink receiver) {
    this.input = input;
    this.sender = sender;
    this.output = output;
    this.receiver = receiver;
  }

  /** Forwards until the input ends and all of it is delivered, then closes both sockets. */
  void forwardBytes() throws IOException, InterruptedException {
    try (input;
        output;
        ExecutorService delayedWriter =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())) {
      for (int byteCount = readBytes(); byteCount >= 0; byteCount = readBytes()) {
        waitForLinks(byteCount);
        deliverBytes(byteCount, delayedWriter);
      }
      waitForLinks(0);
    }
  }

  private void waitForLinks(int byteCount) throws InterruptedException {
    sender.waitUntilSent(byteCount);
    receiver.waitUntilReceived(byteCount);
  }

  private int readBytes() throws IOException {
    int byteCount = input.getInputStream().read(buffer, 0, BUFFER_BYTES);
    double arrivalProbability =
        Math.pow(
            1 - sender.getConditions().lossProbability(), Math.ceilDiv(byteCount, SEGMENT_BYTES));
    if (ThreadLocalRandom.current().nextDouble() < arrivalProbability) {
      return byteCount;
    }
    input.setSoTimeout(RETRANSMISSION_TIMEOUT_MILLIS);
    try {
      return byteCount + Math.max(0, input.getInputStream().read(buffer, byteCount, BUFFER_BYTES));
    } catch (SocketTimeoutException noLaterWrite) {
      return byteCount;
    } finally {
      input.setSoTimeout(0);
    }
  }

  private void deliverBytes(int byteCount, ExecutorService delayedWriter)
      throws IOException, InterruptedException {
    long delayNanos = sender.getConditions().delayNanos();
    if (delayNanos == 0 && windowBytes.availablePermits() == WINDOW_BYTES) {
      output.getOutputStream().write(buffer, 0, byteCount);
      return;
    }
    windowBytes.acquire(byteCount);
    long deliveryNanos = System.nanoTime() + delayNanos;
    byte[] bytes = Arrays.copyOf(buffer, byteCount);
    // If the write fails, the opposite direction's read of that socket ends the connection.
    var _ =
        delayedWriter.submit(
            () -> {
              try {
                Timing.sleepUntil(deliveryNanos);
                output.getOutputStream().write(bytes);
                return byteCount;
              } finally {
                windowBytes.release(byteCount);
              }
            });
  }
}
