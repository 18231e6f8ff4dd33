package io.revmirror.server.schema;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The grammars of IP addresses, URIs (RFC 3986) and mailboxes (RFC 5321). The patterns of URIs
 * repeat only classes, and possessively, so they take linear time and no stack at any length.
 */
final class AddressFormats {
  private static final int IPV6_GROUP_COUNT = 8;

  /** Programs read an octet with a leading zero as octal or as decimal, so it is invalid. */
  private static final Pattern IPV4 =
      Pattern.compile("%1$s(?:\\.%1$s){3}".formatted("(?:25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)"));

  private static final Pattern IPV6_GROUPS =
      Pattern.compile("(?:\\p{XDigit}{1,4}(?::\\p{XDigit}{1,4}){0,7})?");

  /** The characters that are unreserved or sub-delimiters. */
  private static final String URI_CHARACTERS = "\\w.~!$&'()*+,;=\\-";

  private static final Pattern FUTURE_ADDRESS =
      Pattern.compile("[vV]\\p{XDigit}++\\.[:" + URI_CHARACTERS + "]++");

  /** Without a scheme and an authority, the first segment of the path has no colon. */
  private static final Pattern URI_REFERENCE =
      Pattern.compile(
          ("(?:(?<scheme>[A-Za-z][A-Za-z0-9+.-]*+):|(?![^/?#:]*+:))"
                  + "(?://(?:[%1$s:]*+@)?+(?:\\[(?<address>[^\\]]*+)\\]|[%1$s]*+)(?::\\d*+)?+"
                  + "(?![^/?#])|(?!//))"
                  + "[%1$s:@/]*+(?:\\?[%1$s:@/?]*+)?+(?:#[%1$s:@/?]*+)?+")
              .formatted(URI_CHARACTERS + "%"));

  private static final String ATOM = "[\\w!#$%&'*+/=?^`{|}~-]++";

  /** The groups are an IPv6 address, an IPv4 address and a domain. */
  static final Pattern EMAIL =
      Pattern.compile(
          "(?:%1$s(?:\\.%1$s)*+|\"(?:[ !#-\\[\\]-~]|\\\\[ -~])*+\")@(?:\\[(?i:IPv6):(.+)\\]|\\[(.+)\\]|(.+))"
              .formatted(ATOM));

  private AddressFormats() {}

  static boolean isIpv4(String text) {
    return IPV4.matcher(text).matches();
  }

  static boolean isIpv6(String text) {
    return isIpv6(text, /* minOmittedGroupCount= */ 1);
  }

  private static boolean isIpv6(String text, int minOmittedGroupCount) {
    int lastGroupIndex = text.lastIndexOf(':') + 1;
    String hexText =
        isIpv4(text.substring(lastGroupIndex)) ? text.substring(0, lastGroupIndex) + "0:0" : text;
    String[] parts = hexText.split("::", 2);
    long groupCount = 0;
    for (String part : parts) {
      if (!IPV6_GROUPS.matcher(part).matches()) {
        return false;
      }
      groupCount += part.isEmpty() ? 0 : 1 + part.chars().filter(unit -> unit == ':').count();
    }
    return parts.length == 1
        ? groupCount == IPV6_GROUP_COUNT
        : groupCount <= IPV6_GROUP_COUNT - minOmittedGroupCount;
  }

  static boolean isUri(String text, boolean requiresScheme) {
    Matcher uri = URI_REFERENCE.matcher(text);
    if (!uri.matches() || (requiresScheme && uri.group("scheme") == null)) {
      return false;
    }
    String address = uri.group("address");
    return hasValidPercentEscapes(text)
        && (address == null || isIpv6(address) || FUTURE_ADDRESS.matcher(address).matches());
  }

  private static boolean hasValidPercentEscapes(String text) {
    for (int index = text.indexOf('%'); index >= 0; index = text.indexOf('%', index + 1)) {
      if (index + 2 >= text.length()
          || !HexFormat.isHexDigit(text.charAt(index + 1))
          || !HexFormat.isHexDigit(text.charAt(index + 2))) {
        return false;
      }
    }
    return true;
  }

  /** The caller bounds the length of {@code text}, and with it the recursion of the pattern. */
  static boolean isEmail(String text) {
    Matcher email = EMAIL.matcher(text);
    if (!email.matches()) {
      return false;
    }
    if (email.group(1) != null) {
      return isIpv6(email.group(1), /* minOmittedGroupCount= */ 2);
    }
    return email.group(2) != null ? isIpv4(email.group(2)) : Hostnames.isHostname(email.group(3));
  }
}
