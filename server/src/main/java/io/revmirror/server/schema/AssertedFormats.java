package io.revmirror.server.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.networknt.schema.ExecutionContext;
import com.networknt.schema.SchemaException;
import com.networknt.schema.format.Format;
import com.networknt.schema.format.Formats;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The values of {@code format} that a schema may use. Each is asserted, not only annotated, by the
 * grammar of its RFC. The library's checks deviate from those, so only the legacy rules use them.
 */
final class AssertedFormats {
  /** The length of the longest email address. It bounds the recursion of the patterns. */
  private static final int MAX_LENGTH = 320;

  private static final int MINUTES_PER_DAY = 24 * 60;
  private static final int DATE_LENGTH = "2030-01-01".length();

  private static final Pattern DATE = Pattern.compile("\\d{4}-(0[1-9]|1[0-2])-\\d\\d");
  private static final Pattern TIME =
      Pattern.compile(
          "([01]\\d|2[0-3]):([0-5]\\d):([0-5]\\d|60)(?:\\.\\d+)?"
              + "(?:[Zz]|([+-])([01]\\d|2[0-3]):([0-5]\\d))");
  private static final String DURATION_TIME = "T(\\d+H(\\d+M(\\d+S)?)?|\\d+M(\\d+S)?|\\d+S)";
  private static final Pattern DURATION =
      Pattern.compile(
          "P((\\d+Y(\\d+M(\\d+D)?)?|\\d+M(\\d+D)?|\\d+D)(%1$s)?|%1$s|\\d+W)"
              .formatted(DURATION_TIME));
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private static final List<Format> FORMATS = createFormats();
  private static final List<Format> LEGACY_FORMATS = createLegacyFormats();

  private record NamedFormat(String name, BiPredicate<ExecutionContext, String> predicate)
      implements Format {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public String getMessageKey() {
      return "format";
    }

    @Override
    public boolean matches(ExecutionContext context, String value) {
      // A URI is parsed in linear time, without recursion.
      return (value.length() <= MAX_LENGTH || name.startsWith("uri"))
          && predicate.test(context, value);
    }
  }

  private AssertedFormats() {}

  static List<Format> listFormats(boolean hasLegacyRules) {
    return hasLegacyRules ? LEGACY_FORMATS : FORMATS;
  }

  static void requireSupported(JsonNode name) {
    List<String> names = FORMATS.stream().map(Format::getName).sorted().toList();
    if (!names.contains(name.asText())) {
      throw new SchemaException("format " + name + " is not one of " + names);
    }
    if (List.of("email", "hostname").contains(name.asText())) {
      var _ = Hostnames.isHostname("xn--bcher-kva"); // Loads ICU's tables before the first write.
    }
  }

  private static List<Format> createTimeFormats() {
    List<Format> formats = new ArrayList<>();
    formats.add(new NamedFormat("date", (_, text) -> isDate(text)));
    formats.add(new NamedFormat("time", (_, text) -> isTime(text)));
    formats.add(new NamedFormat("date-time", (_, text) -> isDateTime(text)));
    formats.add(new NamedFormat("duration", (_, text) -> DURATION.matcher(text).matches()));
    return formats;
  }

  private static List<Format> createFormats() {
    List<Format> formats = createTimeFormats();
    formats.add(new NamedFormat("email", (_, text) -> AddressFormats.isEmail(text)));
    formats.add(new NamedFormat("hostname", (_, text) -> Hostnames.isHostname(text)));
    formats.add(new NamedFormat("ipv4", (_, text) -> AddressFormats.isIpv4(text)));
    formats.add(new NamedFormat("ipv6", (_, text) -> AddressFormats.isIpv6(text)));
    formats.add(new NamedFormat("uri", (_, text) -> AddressFormats.isUri(text, true)));
    formats.add(new NamedFormat("uri-reference", (_, text) -> AddressFormats.isUri(text, false)));
    formats.add(new NamedFormat("uuid", (_, text) -> UUID.matcher(text).matches()));
    return List.copyOf(formats);
  }

  private static List<Format> createLegacyFormats() {
    List<Format> formats = createTimeFormats();
    formats.add(new NamedFormat("email", AssertedFormats::isLegacyEmail));
    for (String name : List.of("hostname", "ipv4", "ipv6", "uri", "uri-reference", "uuid")) {
      formats.add(new NamedFormat(name, findLibraryFormat(name)::matches));
    }
    return List.copyOf(formats);
  }

  private static Format findLibraryFormat(String name) {
    return Formats.DEFAULT.stream()
        .filter(format -> format.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isDateTime(String text) {
    return text.regionMatches(/* ignoreCase= */ true, DATE_LENGTH, "T", 0, 1)
        && isDate(text.substring(0, DATE_LENGTH))
        && isTime(text.substring(DATE_LENGTH + 1));
  }

  private static boolean isDate(String text) {
    return DATE.matcher(text).matches()
        && YearMonth.of(Integer.parseInt(text, 0, 4, 10), Integer.parseInt(text, 5, 7, 10))
            .isValidDay(Integer.parseInt(text, 8, DATE_LENGTH, 10));
  }

  /** A leap second is valid only in the last minute of a UTC day. */
  private static boolean isTime(String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      return false;
    }
    if (!time.group(3).equals("60")) {
      return true;
    }
    int offset = time.group(4) == null ? 0 : parseMinutes(time, 5);
    int utcMinutes = parseMinutes(time, 1) + ("-".equals(time.group(4)) ? offset : -offset);
    return Math.floorMod(utcMinutes, MINUTES_PER_DAY) == MINUTES_PER_DAY - 1;
  }

  private static int parseMinutes(Matcher time, int hourGroup) {
    return 60 * Integer.parseInt(time.group(hourGroup))
        + Integer.parseInt(time.group(hourGroup + 1));
  }

  private static boolean isLegacyEmail(ExecutionContext context, String text) {
    Matcher email = AddressFormats.EMAIL.matcher(text);
    if (!email.matches()
        || (email.group(1) != null && !text.endsWith("IPv6:" + email.group(1) + "]"))) {
      return false;
    }
    int group = email.group(1) != null ? 1 : email.group(2) != null ? 2 : 3;
    return findLibraryFormat(List.of("ipv6", "ipv4", "hostname").get(group - 1))
        .matches(context, email.group(group));
  }
}
