package io.revmirror.protocol.runtime;

import io.revmirror.engine.disk.Disk;
import io.revmirror.protocol.security.CertificateStatus;
import io.revmirror.protocol.security.TlsReloader;
import io.revmirror.protocol.trace.ProcessActivity;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * Every source of nondeterminism that a node or a client may use. Code that uses nothing else runs
 * unchanged under the single-threaded simulation. All methods are thread-safe.
 */
public interface Environment extends AutoCloseable {
  /** Returns monotonic time that counts a machine suspend. Only differences are meaningful. */
  long nanoTime();

  /** Returns wall-clock time, which may step in either direction. */
  long currentTimeMillis();

  default int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  /** Returns the CPU time of all threads of this process, if it is known. It may block. */
  default OptionalLong readProcessCpuNanos() {
    return OptionalLong.empty();
  }

  /** Returns the counters of this process, which only traces report. */
  default ProcessActivity getProcessActivity() {
    return ProcessActivity.NONE;
  }

  /** Returns the credentials that all ports of this process share, or empty without TLS. */
  default Optional<TlsReloader> getTlsReloader() {
    return Optional.empty();
  }

  /** Returns the certificate that the network presents, or empty without TLS. */
  default Optional<CertificateStatus> getCertificateStatus() {
    return getTlsReloader().map(TlsReloader::getStatus);
  }

  static boolean hasCertificateExpired(Environment environment) {
    return environment
        .getCertificateStatus()
        .filter(status -> status.expiry().toEpochMilli() < environment.currentTimeMillis())
        .isPresent();
  }

  /** Returns whether a thread has run out of memory, so that tasks and timers may be lost. */
  default boolean hasRunOutOfMemory() {
    return false;
  }

  /** Leaves the caller's processor to other threads for up to {@code nanos}. Only a hint. */
  default void yieldProcessor(long nanos) {}

  /** Returns a thread-safe generator that is strong enough for ids and nonces. */
  RandomGenerator getRandom();

  /** Starts an event loop on its own daemon thread. */
  EventLoop createEventLoop(String name);

  /** Starts an event loop that may spend a whole processor, while it is busy, to respond sooner. */
  default EventLoop createPollingEventLoop(String name) {
    return createEventLoop(name);
  }

  /** Creates a pool of daemon threads. With one thread, tasks run in submission order. */
  WorkerPool createWorkerPool(String name, int threadCount);

  Network getNetwork();

  Disk getDisk();

  /** Closes every event loop and worker pool that is still open, and with them every socket. */
  @Override
  void close();
}
