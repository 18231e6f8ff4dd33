package io.revmirror.bench.drivers;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.server.schema.CompiledSchema;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Runs the JSON-Schema-Test-Suite files in the arguments, and prints each refusal and mismatch. */
final class SchemaSuite {
  void main(String[] files) throws IOException {
    ObjectMapper mapper =
        new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    Map<String, Integer> counts = new TreeMap<>();
    for (String file : files) {
      for (JsonNode group : mapper.readTree(new File(file)).get("tests")) {
        if (!appliesTo2020(group) || group.path("tags").toString().contains("format-annotation")) {
          continue;
        }
        String name = Path.of(file).getFileName() + ": " + group.get("description").asText();
        try {
          CompiledSchema schema = CompiledSchema.compileDocument(group.get("schema").toString());
          for (JsonNode test : group.get("tests")) {
            byte[] value = mapper.writeValueAsBytes(test.get("data"));
            String violation = schema.checkValue(value, Long.MAX_VALUE).violation();
            boolean agrees = test.get("valid").asBoolean() == (violation == null);
            counts.merge(agrees ? "agreed" : "mismatched", 1, Integer::sum);
            if (!agrees) {
              IO.println("MISMATCH " + name + ": " + test.get("data") + ": " + violation);
            }
          }
        } catch (InvalidValueException e) {
          counts.merge("refused", group.get("tests").size(), Integer::sum);
          IO.println("refused " + name + ": " + e.getMessage());
        }
      }
    }
    IO.println(counts);
  }

  /** The group's {@code compatibility} lists ascending constraints, such as "=3,7,<=2020". */
  private static boolean appliesTo2020(JsonNode group) {
    boolean applies = !group.has("compatibility");
    for (String constraint : group.path("compatibility").asText("3").split(",", -1)) {
      int release = Integer.parseInt(constraint.replaceAll("\\D", ""));
      if (constraint.startsWith("<=")) {
        applies =
            release >= 2020 && (applies || group.get("compatibility").asText().startsWith("<="));
      } else {
        applies |= constraint.startsWith("=") ? release == 2020 : release <= 2020;
      }
    }
    return applies;
  }
}
