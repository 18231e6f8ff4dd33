package io.revmirror.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.Cursor;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.Page;
import io.revmirror.client.Query;
import io.revmirror.client.ReadResult;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.time.Duration;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;

/** The data access of the example: every use of the Revmirror API after start-up is here. */
final class FleetService {
  record Device(String owner) {}

  record Route(String region) {}

  private static final Table<Device> DEVICES = Table.ofJson("devices/", Device.class);
  private static final Table<Route> ROUTES = Table.ofJson("routes/", Route.class);

  /** A permission is the presence of the key {@code SUBJECT/RESOURCE}. */
  private static final Table<String> PERMISSIONS = Table.ofStrings("permissions/");

  private static final Index<Device> DEVICES_BY_OWNER = DEVICES.getIndex("devices_by_owner");
  private static final Index<Route> ROUTES_BY_REGION = ROUTES.getIndex("routes_by_region");
  private static final int PAGE_ROWS = 100;

  private final Mirror mirror;
  private final int maxDevicesPerOwner;

  FleetService(Mirror mirror, int maxDevicesPerOwner) {
    this.mirror = mirror;
    this.maxDevicesPerOwner = maxDevicesPerOwner;
  }

  /**
   * Every server does this at start-up, for the tables that it mirrors. Creating an index that
   * exists changes nothing.
   */
  void createIndexes() {
    List<String> keyspaces = mirror.getKeyspaces();
    for (IndexSpec spec :
        List.of(
            IndexSpec.of(DEVICES_BY_OWNER.getName(), "devices/", IndexField.ofJson("/owner")),
            IndexSpec.of(ROUTES_BY_REGION.getName(), "routes/", IndexField.ofJson("/region")))) {
      if (keyspaces.isEmpty() || keyspaces.contains(new String(spec.keyPrefix(), UTF_8))) {
        mirror.createIndex(spec);
        mirror.waitForIndex(spec.name(), Duration.ofMinutes(30));
      }
    }
  }

  ReadResult<Boolean> checkPermission(long minRevision, String subject, String resource) {
    return mirror.readAtLeast(
        minRevision, view -> view.get(PERMISSIONS, subject + "/" + resource).isPresent());
  }

  long grantPermission(String subject, String resource) {
    return mirror.put(PERMISSIONS, subject + "/" + resource, "{}").revision();
  }

  long revokePermission(String subject, String resource) {
    return mirror.delete(PERMISSIONS, subject + "/" + resource).revision();
  }

  ReadResult<Page<Device>> listDevices(long minRevision, String owner, Optional<Cursor> cursor) {
    return readPage(minRevision, DEVICES_BY_OWNER.select(owner), cursor);
  }

  ReadResult<Page<Route>> listRoutes(long minRevision, String region, Optional<Cursor> cursor) {
    return readPage(minRevision, ROUTES_BY_REGION.select(region), cursor);
  }

  long saveRoute(String routeId, String region) {
    return mirror.put(ROUTES, routeId, new Route(region)).revision();
  }

  long registerDevice(String deviceId, String owner) {
    return mirror
        .write(
            transaction -> {
              transaction.requireAbsent(DEVICES, deviceId);
              assignOwner(transaction, deviceId, owner);
            })
        .revision();
  }

  long transferDevice(String deviceId, String newOwner) {
    return mirror
        .write(
            transaction -> {
              if (transaction.get(DEVICES, deviceId).isEmpty()) {
                throw new NoSuchElementException("device " + deviceId + " does not exist");
              }
              assignOwner(transaction, deviceId, newOwner);
            })
        .revision();
  }

  /** The quota is a guard, not a read, so transfers to one popular owner do not conflict. */
  private void assignOwner(Transaction transaction, String deviceId, String owner) {
    transaction.put(DEVICES, deviceId, new Device(owner));
    transaction.requireCountAtMost(DEVICES_BY_OWNER.select(owner), maxDevicesPerOwner);
  }

  private <T> ReadResult<Page<T>> readPage(
      long minRevision, Query<T> query, Optional<Cursor> cursor) {
    Query<T> pageQuery = cursor.map(query::after).orElse(query).limit(PAGE_ROWS);
    return mirror.readAtLeast(minRevision, view -> view.findPage(pageQuery));
  }
}
