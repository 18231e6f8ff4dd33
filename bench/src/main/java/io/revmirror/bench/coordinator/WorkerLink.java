package io.revmirror.bench.coordinator;

import io.revmirror.bench.driver.revmirror.RevmirrorSystem;
import io.revmirror.bench.worker.MessageChannel;
import io.revmirror.bench.worker.WorkerMessage;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** The coordinator's connection to one worker. One thread uses it at a time. */
final class WorkerLink implements Closeable {
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(1);
  private static final int CLOCK_SAMPLE_COUNT = 20;

  /**
   * How far the worker's clock is ahead, from the exchange with the shortest round trip. The error
   * is at most half of that round trip.
   */
  record ClockEstimate(long offsetNanos, long roundTripNanos) {
    /** Returns the largest error of this estimate, with the drift until {@code later}. */
    long getMaxErrorNanos(ClockEstimate later) {
      return roundTripNanos / 2 + Math.abs(later.offsetNanos - offsetNanos);
    }
  }

  private final MessageChannel channel;
  private final WorkerMessage.Hello hello;
  private final String description;
  private final String coordinatorHost;
  private final String workerHost;

  WorkerLink(Socket socket) throws IOException {
    channel = new MessageChannel(socket);
    coordinatorHost = socket.getLocalAddress().getHostAddress();
    workerHost = socket.getInetAddress().getHostAddress();
    hello = (WorkerMessage.Hello) channel.receiveMessage(REPLY_TIMEOUT);
    description =
        "worker process %d on %s".formatted(hello.pid(), socket.getInetAddress().getHostAddress());
    if (!hello.clientLibrary().equals(RevmirrorSystem.getLibraryName())) {
      throw new IllegalArgumentException(
          "%s has %s, but the scenario has %s; give both the same --installation"
              .formatted(description, hello.clientLibrary(), RevmirrorSystem.getLibraryName()));
    }
  }

  /** Returns the address at which the worker reaches this machine. */
  String getCoordinatorHost() {
    return coordinatorHost;
  }

  String getWorkerHost() {
    return workerHost;
  }

  WorkerMessage.Hello getHello() {
    return hello;
  }

  WorkerMessage sendRequest(WorkerMessage request, Duration timeout) throws IOException {
    WorkerMessage reply;
    try {
      channel.sendMessage(request);
      reply = channel.receiveMessage(timeout);
    } catch (IOException failure) {
      throw new IOException(
          "%s did not answer %s: %s"
              .formatted(description, request.getClass().getSimpleName(), failure),
          failure);
    }
    if (reply instanceof WorkerMessage.Failed failed) {
      throw new IOException(description + " failed: " + failed.description());
    }
    return reply;
  }

  ClockEstimate estimateClock() throws IOException {
    ClockEstimate best = new ClockEstimate(0, Long.MAX_VALUE);
    for (int index = 0; index < CLOCK_SAMPLE_COUNT; index++) {
      long sentNanos = System.nanoTime();
      var reply =
          (WorkerMessage.ClockTime)
              sendRequest(new WorkerMessage.ClockTime(sentNanos), REPLY_TIMEOUT);
      long roundTripNanos = System.nanoTime() - sentNanos;
      if (roundTripNanos < best.roundTripNanos()) {
        best = new ClockEstimate(reply.nanoTime() - sentNanos - roundTripNanos / 2, roundTripNanos);
      }
    }
    return best;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
