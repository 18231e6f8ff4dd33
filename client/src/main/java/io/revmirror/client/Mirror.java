package io.revmirror.client;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An indexed copy of the store, or of {@linkplain MirrorBuilder#keyspaces some keyspaces}, in this
 * process's off-heap memory. Reads take no lock and no network round trip; transactions read
 * locally and commit through the leader.
 *
 * <pre>{@code
 * try (Mirror mirror = Mirror.builder().endpoints("store1:7400,store2:7400").connect()) {
 *   Table<Device> devices = Table.ofJson("devices/", Device.class);
 *   Optional<Device> device = mirror.read(view -> view.get(devices, "truck-17")).value();
 * }
 * }</pre>
 */
public interface Mirror extends Client {

  /** Returns a builder with default settings. */
  static MirrorBuilder builder() {
    return new MirrorBuilder();
  }

  /**
   * Waits until the mirror serves reads.
   *
   * @throws UnavailableException if it does not within {@code timeout}; the mirror keeps trying
   */
  void waitUntilReady(Duration timeout);

  /**
   * Like {@link #read}, with {@code maxAge} instead of 2 s as the bound, so that it continues while
   * the store is down. {@link #waitForPropagation} does not cover it: it can return a permission
   * that was revoked up to {@code maxAge} ago.
   *
   * @throws UnavailableException if the copy could be older than {@code maxAge} when {@code reader}
   *     returns, lacks a revision that this process has seen, or is being loaded, or if the store
   *     has refused this mirror's identity
   */
  <T extends @Nullable Object> StaleReadResult<T> readStale(
      Duration maxAge, Function<View, T> reader);

  /**
   * Calls {@link ChangeListener#onReload} once the mirror is ready, also if it already is, and then
   * {@link ChangeListener#onCommit} for every later commit that changes a mirrored row, in revision
   * order and one call at a time. A slow listener delays neither the mirror nor other listeners.
   */
  ListenerRegistration addListener(ChangeListener listener);

  /**
   * Calls {@code listener}, on the executor, with the traces of up to ten committed transactions a
   * second. Calls may overlap. Without a listener nothing is traced.
   */
  ListenerRegistration addTraceListener(Consumer<TransactionTrace> listener);

  /**
   * Like {@link #addTraceListener(Consumer)}, for every transaction that takes at least {@code
   * minLatency} or fails with a {@link RevmirrorException}, instead of a sample.
   */
  ListenerRegistration addTraceListener(Duration minLatency, Consumer<TransactionTrace> listener);

  /** Returns the prefixes of a partial mirror's keyspaces, in order, or none for a full mirror. */
  List<String> getKeyspaces();

  /** Returns the current state and counters. */
  MirrorStatistics getStatistics();
}
