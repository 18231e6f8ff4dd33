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
      for (JsonNode group : mapper.readTree(new File(file))) {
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
}
