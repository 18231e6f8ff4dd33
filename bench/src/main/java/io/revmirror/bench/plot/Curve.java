package io.revmirror.bench.plot;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Latencies in milliseconds by offered rate; a latency is infinite if too many transactions failed.
 */
record Curve(String label, NavigableMap<Integer, Double> millisByRate) {
  /**
   * Reads the phases of {@code resultFiles}; of two middle values at a rate, the worse is taken.
   */
  static Curve readCurve(String label, List<Path> resultFiles, String fieldName)
      throws IOException {
    Map<Integer, List<Double>> samplesByRate = new HashMap<>();
    for (Path file : resultFiles) {
      JsonNode result = new ObjectMapper().readTree(Files.readString(file));
      for (JsonNode phase : result.has("phases") ? result.get("phases") : List.of(result)) {
        if (!phase.path("rate").isNumber() || !phase.path(fieldName).isNumber()) {
          throw new IllegalArgumentException(
              "%s lacks the numeric field 'rate' or '%s'".formatted(file, fieldName));
        }
        samplesByRate
            .computeIfAbsent(phase.get("rate").asInt(), _ -> new ArrayList<>())
            .add(phase.get(fieldName).asDouble());
      }
    }
    NavigableMap<Integer, Double> medians = new TreeMap<>();
    samplesByRate.forEach(
        (rate, samples) ->
            medians.put(rate, samples.stream().sorted().toList().get(samples.size() / 2)));
    return new Curve(label, medians);
  }
}
