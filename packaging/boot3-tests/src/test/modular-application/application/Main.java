package application;

import io.revmirror.client.Mirror;
import io.revmirror.client.Table;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.time.Duration;

/** Writes a row to the store at {@code arguments[0]}, and prints it as found through an index. */
public final class Main {
  record Device(String owner) {}

  public static void main(String[] arguments) {
    Table<Device> devices = Table.ofJson("devices/", Device.class);
    try (Mirror mirror = Mirror.builder().endpoints(arguments[0]).connect()) {
      mirror.createIndex(IndexSpec.of("by_owner", "devices/", IndexField.ofJson("/owner")));
      mirror.waitForIndex("by_owner", Duration.ofMinutes(1));
      mirror.put(devices, "truck-17", new Device("acme"));
      IO.println(
          mirror
              .read(view -> view.find(devices.getIndex("by_owner"), "acme"))
              .value()
              .getFirst()
              .value());
    }
  }
}
