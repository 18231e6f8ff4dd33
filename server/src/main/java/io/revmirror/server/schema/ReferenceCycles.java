package io.revmirror.server.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.SchemaException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Finds references that lead back to themselves without descending into the value. */
final class ReferenceCycles {
  private static final List<String> SUBSCHEMA_KEYWORDS = List.of("not", "if", "then", "else");
  private static final List<String> COLLECTION_KEYWORDS =
      List.of("allOf", "anyOf", "oneOf", "dependentSchemas");

  private final IdentityHashMap<JsonNode, JsonNode> targetsBySource = new IdentityHashMap<>();
  private final IdentityHashMap<JsonNode, Boolean> finishedSchemas = new IdentityHashMap<>();
  private final List<JsonNode> sources = new ArrayList<>();

  /** Records that the {@code $ref} of the schema {@code source} names {@code target}. */
  void addReference(JsonNode source, JsonNode target) {
    targetsBySource.put(source, target);
    sources.add(source);
  }

  void requireNoCycle() {
    sources.forEach(source -> visitSchema(source, source.path("$ref").asText(), 0));
  }

  private void visitSchema(JsonNode schema, String reference, int depth) {
    if (!schema.isObject() || finishedSchemas.containsKey(schema)) {
      return;
    }
    if (depth > MeteredValidator.MAX_DEPTH) {
      throw new SchemaException(
          "$ref %s leads to a cycle, or to over %d subschemas, without descending into the value"
              .formatted(reference, MeteredValidator.MAX_DEPTH));
    }
    JsonNode target = targetsBySource.get(schema);
    if (target != null) {
      visitSchema(target, reference, depth + 1);
    }
    for (String keyword : SUBSCHEMA_KEYWORDS) {
      visitSchema(schema.path(keyword), reference, depth + 1);
    }
    for (String keyword : COLLECTION_KEYWORDS) {
      schema.path(keyword).forEach(subschema -> visitSchema(subschema, reference, depth + 1));
    }
    finishedSchemas.put(schema, true);
  }
}
