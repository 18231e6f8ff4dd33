package io.revmirror.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates JSON values with repeated member names, enumerations, numbers and random identifiers.
 */
final class ValueGenerator {
  private static final HexFormat HEX = HexFormat.of();
  private static final List<String> MODELS =
      List.of("tracker-2", "tracker-3", "gateway-1", "reefer-5", "dashcam-4", "beacon-1");
  private static final List<String> STATES = List.of("active", "active", "idle", "offline");
  private static final List<String> ROLES = List.of("viewer", "viewer", "operator", "admin");

  private ValueGenerator() {}

  static byte[] createValue(RecordType type, String entryName, long valueSeed) {
    SplittableRandom random = new SplittableRandom(valueSeed);
    StringBuilder json = new StringBuilder(160);
    json.append("{\"")
        .append(type.getIndexedField())
        .append("\":\"")
        .append(entryName)
        .append("\"");
    switch (type) {
      case DEVICE -> {
        appendText(json, "serial", HEX.toHexDigits(random.nextLong()));
        appendText(json, "model", MODELS.get(random.nextInt(MODELS.size())));
        appendText(json, "state", STATES.get(random.nextInt(STATES.size())));
        appendNumber(json, "odometer", random.nextInt(900_000));
      }
      case ROUTE -> {
        appendText(json, "origin", HEX.toHexDigits(random.nextInt()));
        appendText(json, "destination", HEX.toHexDigits(random.nextInt()));
        appendNumber(json, "distance_m", random.nextInt(2_000_000));
        appendNumber(json, "stop_count", random.nextInt(40));
      }
      case PERMISSION -> {
        appendText(json, "resource", "devices/" + HEX.toHexDigits(random.nextLong(), 12));
        appendText(json, "role", ROLES.get(random.nextInt(ROLES.size())));
        appendText(json, "granted_by", "usr-" + HEX.toHexDigits(random.nextInt()));
      }
    }
    appendNumber(json, "updated", 1_760_000_000 + random.nextInt(30_000_000));
    return json.append('}').toString().getBytes(US_ASCII);
  }

  private static void appendText(StringBuilder json, String name, String text) {
    json.append(",\"").append(name).append("\":\"").append(text).append("\"");
  }

  private static void appendNumber(StringBuilder json, String name, int number) {
    json.append(",\"").append(name).append("\":").append(number);
  }
}
