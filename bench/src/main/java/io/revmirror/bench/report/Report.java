package io.revmirror.bench.report;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Named results in insertion order, printed for people or as one line of JSON. */
public final class Report {
  /** JSON has no infinity; parsers read this number as one, so it fails every upper bound. */
  private static final BigDecimal INFINITY = new BigDecimal("1E+999");

  private static final ObjectMapper MAPPER = new ObjectMapper();

  @JsonValue private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  /**
   * Returns the fields of {@code selected}, followed by all {@code phases} if there are several.
   */
  public static Report combinePhases(Report selected, List<Report> phases) {
    Report combined = new Report();
    combined.putAll(selected);
    if (phases.size() > 1) {
      combined.putValue("phases", phases);
    }
    return combined;
  }

  /** Like {@link #combinePhases}, selecting the phase with the highest {@code fieldName}. */
  public static Report combineByMaximum(String fieldName, List<Report> phases) {
    return combinePhases(
        Collections.max(phases, Comparator.comparingDouble(phase -> phase.getNumber(fieldName))),
        phases);
  }

  /** Sets a field to an integer, a boolean, a string, a report, or a list or map of those. */
  public void putValue(String name, Object value) {
    fields.put(name, value);
  }

  /** Sets a field to {@code value} with three decimals; NaN, for "not measured", becomes null. */
  public void putNumber(String name, double value) {
    fields.put(name, roundNumber(value));
  }

  public void putNumbers(String name, double[] values) {
    List<@Nullable BigDecimal> numbers = new ArrayList<>();
    Arrays.stream(values).forEach(value -> numbers.add(roundNumber(value)));
    fields.put(name, numbers);
  }

  public void putAll(Report other) {
    fields.putAll(other.fields);
  }

  /** Returns a numeric field, or NaN if it is absent or was not measured. */
  public double getNumber(String name) {
    return fields.get(name) instanceof Number number ? number.doubleValue() : Double.NaN;
  }

  private static @Nullable BigDecimal roundNumber(double value) {
    if (Double.isNaN(value)) {
      return null;
    }
    return Double.isInfinite(value)
        ? INFINITY
        : BigDecimal.valueOf(value).setScale(value < 1000 ? 3 : 0, RoundingMode.HALF_UP);
  }

  public String formatJson() throws JsonProcessingException {
    return MAPPER.writeValueAsString(this);
  }

  /** Returns the fields {@code names} on one line. */
  public String formatFields(String... names) {
    return Arrays.stream(names)
        .map(name -> name + "=" + fields.get(name))
        .collect(Collectors.joining(" "));
  }

  /** Returns one line for each field, with the reports of a list indented below its name. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    fields.forEach(
        (name, value) -> {
          if (value instanceof List<?> list
              && !list.isEmpty()
              && list.getFirst() instanceof Report) {
            list.forEach(
                report ->
                    text.append(name)
                        .append(":\n")
                        .append(((Report) report).formatText().indent(2)));
          } else {
            text.append("%-34s %s\n".formatted(name, value));
          }
        });
    return text.toString().replace(INFINITY.toString(), "infinite");
  }
}
