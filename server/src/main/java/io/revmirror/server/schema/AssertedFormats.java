package io.revmirror.server.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.SchemaException;
import com.networknt.schema.format.Format;
import com.networknt.schema.format.Formats;
import java.util.List;
import java.util.Set;

/** The values of {@code format} that a schema may use. Each is asserted, not only annotated. */
final class AssertedFormats {
  private static final List<String> NAMES =
      List.of(
          "date",
          "date-time",
          "duration",
          "email",
          "hostname",
          "ipv4",
          "ipv6",
          "time",
          "uri",
          "uri-reference",
          "uuid");

  /** These are parsed in linear time. The others use patterns that recurse for each repetition. */
  private static final Set<String> UNLIMITED_NAMES = Set.of("uri", "uri-reference");

  /** The length of the longest email address. */
  private static final int MAX_LENGTH = 320;

  private record LimitedFormat(Format delegate) implements Format {
    @Override
    public String getName() {
      return delegate.getName();
    }

    @Override
    public String getMessageKey() {
      return "format";
    }

    @Override
    public boolean matches(ExecutionContext context, String value) {
      return (value.length() <= MAX_LENGTH || UNLIMITED_NAMES.contains(getName()))
          && delegate.matches(context, value);
    }
  }

  private AssertedFormats() {}

  static List<Format> listFormats() {
    return Formats.DEFAULT.stream()
        .filter(format -> NAMES.contains(format.getName()))
        .<Format>map(LimitedFormat::new)
        .toList();
  }

  static void requireSupported(JsonNode name) {
    if (!NAMES.contains(name.asText())) {
      throw new SchemaException("format " + name + " is not one of " + NAMES);
    }
  }
}
