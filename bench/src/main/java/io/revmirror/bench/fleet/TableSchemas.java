package io.revmirror.bench.fleet;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.data.RecordType;
import io.revmirror.client.StoreClient;
import io.revmirror.client.View;

/** Strict schemas for the tables of the data set, as an application would write them. */
final class TableSchemas {
  private TableSchemas() {}

  /** Sets or drops the schema of each table, between two phases. */
  static void switchSchemas(Coordinator coordinator, boolean areEnabled) {
    try (StoreClient client =
        StoreClient.builder()
            .endpoints(coordinator.getStore().endpoints())
            .tls(coordinator.getStore().tls())
            .connect()) {
      for (RecordType type : RecordType.values()) {
        if (areEnabled) {
          client.setSchema(type.getKeyPrefix(), createDocument(type));
        } else {
          client.dropSchema(type.getKeyPrefix());
        }
      }
      long revision = client.readFresh(View::getRevision).revision();
      client.waitForPropagation(revision);
      coordinator.getChecker().skipToRevision(revision);
    }
  }

  static String createDocument(RecordType type) {
    String members =
        switch (type) {
          case DEVICE ->
              """
              "serial": {"type": "string", "minLength": 16, "maxLength": 16},
              "model": {"type": "string", "maxLength": 64},
              "state": {"enum": ["active", "idle", "offline"]},
              "odometer": {"type": "integer", "minimum": 0}
              """;
          case ROUTE ->
              """
              "origin": {"type": "string", "maxLength": 64},
              "destination": {"type": "string", "maxLength": 64},
              "distance_m": {"type": "integer", "minimum": 0},
              "stop_count": {"type": "integer", "minimum": 0, "maximum": 1000}
              """;
          case PERMISSION ->
              """
              "resource": {"type": "string", "pattern": "^devices/"},
              "role": {"enum": ["viewer", "operator", "admin"]},
              "granted_by": {"type": "string", "maxLength": 64}
              """;
        };
    return """
      {"type": "object", "additionalProperties": false, "required": ["%1$s", "updated"],
       "properties": {
        "%1$s": {"type": "string", "pattern": "^[a-z]{3}-[0-9a-f]{8}$"},
        "updated": {"type": "integer", "minimum": 0},
        %2$s}}
      """
        .formatted(type.getIndexedField(), members);
  }
}
