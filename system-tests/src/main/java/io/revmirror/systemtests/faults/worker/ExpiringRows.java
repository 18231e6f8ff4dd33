package io.revmirror.systemtests.faults.worker;

import io.revmirror.client.Client;
import io.revmirror.client.Table;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.systemtests.faults.history.Event;
import java.time.Instant;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The operations that test P15, in the fault test and the simulation. */
public final class ExpiringRows {
  private static final int RENEWAL_COUNT = 3;
  private static final long POLLED_LIFETIME_MILLIS = 3000;
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final IndexSpec spec;
  private final Table<String> rows;
  private final LongSupplier clock;

  /** {@code clock} is never behind the latest time that a majority's wall clocks have shown. */
  public ExpiringRows(String name, LongSupplier clock) {
    spec = IndexSpec.of(name, name + "/", IndexField.ofJson("/at", FieldType.INSTANT)).asExpiring();
    rows = Table.ofStrings(name + "/");
    this.clock = clock;
  }

  public IndexSpec getSpec() {
    return spec;
  }

  /**
   * Creates a row, and renews it several times about when it is deleted. Returns the observation of
   * its absence, if one of the renewals came too late.
   */
  public Optional<Event.ExpiryObservation> raceRenewals(
      Client client, RandomGenerator random, LongConsumer millisSleeper) {
    String key = Long.toHexString(random.nextLong());
    long expiryMillis = clock.getAsLong() + 200;
    client.put(rows, key, formatValue(expiryMillis));
    for (int renewal = 0; renewal < RENEWAL_COUNT; renewal++) {
      millisSleeper.accept(random.nextInt(100, 450));
      // The longer lifetime outlasts the deletion for the previous time, which must not happen.
      long renewedMillis = clock.getAsLong() + (random.nextBoolean() ? 200 : 1500);
      if (!tryRenewRow(client, key, renewedMillis)) {
        return Optional.of(new Event.ExpiryObservation(key, expiryMillis, clock.getAsLong()));
      }
      expiryMillis = renewedMillis;
    }
    return Optional.empty();
  }

  /**
   * Creates a row, and reads it until it is absent or a lifetime overdue. Unlike the short lifetime
   * in {@link #raceRenewals}, this one outlasts the calls of a saturated machine.
   */
  public Optional<Event.ExpiryObservation> pollUntilExpiry(
      Client client, RandomGenerator random, LongConsumer millisSleeper) {
    String key = Long.toHexString(random.nextLong());
    long expiryMillis = clock.getAsLong() + POLLED_LIFETIME_MILLIS;
    client.put(rows, key, formatValue(expiryMillis));
    while (clock.getAsLong() < expiryMillis + POLLED_LIFETIME_MILLIS) {
      if (client.readFresh(view -> view.get(rows, key)).value().isEmpty()) {
        return Optional.of(new Event.ExpiryObservation(key, expiryMillis, clock.getAsLong()));
      }
      millisSleeper.accept(POLL_INTERVAL_MILLIS);
    }
    return Optional.empty();
  }

  /** Counts the rows whose time is before {@code timeMillis}. */
  public long countRowsBefore(Client client, long timeMillis) {
    return client.readFresh(view -> view.find(rows.selectAll())).value().stream()
        .filter(row -> Instant.parse(row.value().split("\"", -1)[3]).toEpochMilli() < timeMillis)
        .count();
  }

  private boolean tryRenewRow(Client client, String key, long expiryMillis) {
    return client
        .transact(
            transaction -> {
              boolean isPresent = transaction.get(rows, key).isPresent();
              if (isPresent) {
                transaction.put(rows, key, formatValue(expiryMillis));
              }
              return isPresent;
            })
        .value();
  }

  private static String formatValue(long expiryMillis) {
    return "{\"at\":\"" + Instant.ofEpochMilli(expiryMillis) + "\"}";
  }
}
