package io.revmirror.server.schema;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import com.networknt.schema.SchemaException;
import com.networknt.schema.regex.RegularExpression;
import com.networknt.schema.regex.RegularExpressions;
import java.util.ArrayDeque;
import java.util.regex.Matcher;

/**
 * A pattern under the legacy rules: translated for RE2/J, exactly as in 0.6.0. Its answers can
 * differ from those of {@link EcmaPattern}, and must not change while a node of 0.6.0 can lead.
 */
final class LinearPattern implements RegularExpression {
  private static final int MAX_PATTERN_LENGTH = 1024;

  /** The most atoms after counted repetitions have been expanded, which RE2/J does not limit. */
  private static final int MAX_ATOM_COUNT = 2048;

  private static final int CHARACTER_NANOS = 30;

  private static final int ATOM_BYTES = 128;

  /** The ranges of one Unicode property, such as that of all letters. */
  private static final int PROPERTY_BYTES = 4096;

  private static final java.util.regex.Pattern PROPERTY =
      java.util.regex.Pattern.compile("\\\\[pP]");

  private static final String SPACES =
      "\\t-\\r \\xa0\\x{1680}\\x{2000}-\\x{200a}\\x{2028}\\x{2029}\\x{202f}\\x{205f}\\x{3000}\\x{feff}";
  private static final String NON_SPACES =
      "\\x00-\\x08\\x0e-\\x1f!-\\x9f\\xa1-\\x{167f}\\x{1681}-\\x{1fff}\\x{200b}-\\x{2027}"
          + "\\x{202a}-\\x{202e}\\x{2030}-\\x{205e}\\x{2060}-\\x{2fff}\\x{3001}-\\x{fefe}"
          + "\\x{ff00}-\\x{10ffff}";

  private static final String ESCAPE =
      "\\\\(?:[pPu]\\{[^}]*\\}|u[dD][89abAB]\\p{XDigit}{2}\\\\u[dD][c-fC-F]\\p{XDigit}{2}"
          + "|u\\p{XDigit}{4}|c[A-Za-z]|.)";

  /** An escape, a counted repetition, the start of a group or a class, or any one character. */
  private static final java.util.regex.Pattern TOKEN =
      java.util.regex.Pattern.compile(
          "(?s)" + ESCAPE + "|\\{(\\d{1,9})(?:,(\\d{0,9}))?\\}|\\(\\?(?::|<\\w+>)?|\\[\\^?|.");

  private static final java.util.regex.Pattern CLASS_TOKEN =
      java.util.regex.Pattern.compile("(?s)" + ESCAPE + "|.");

  private final Pattern pattern;
  private final long atomCount;

  /** Throws a {@link SchemaException} that names {@code source} and the cause. */
  LinearPattern(String source) {
    if (source.length() > MAX_PATTERN_LENGTH) {
      throw new SchemaException(
          "a pattern has " + source.length() + " characters, limit " + MAX_PATTERN_LENGTH);
    }
    StringBuilder translated = new StringBuilder();
    try {
      atomCount = translatePattern(source, translated);
      pattern = Pattern.compile(translated.toString());
    } catch (PatternSyntaxException e) {
      throw new SchemaException("pattern %s: %s".formatted(source, e.getDescription()));
    }
  }

  @Override
  public boolean matches(String value) {
    CostBudget.CURRENT.get().chargeCost((value.length() + 1L) * (CHARACTER_NANOS + 2 * atomCount));
    return pattern.matcher(value).find();
  }

  long estimateHeapBytes() {
    long propertyCount = PROPERTY.matcher(pattern.pattern()).results().count();
    return ATOM_BYTES * atomCount + PROPERTY_BYTES * propertyCount;
  }

  /** Appends the RE2 form of {@code source} to {@code output}, and returns its count of atoms. */
  private static long translatePattern(String source, StringBuilder output) {
    ArrayDeque<Long> groupStarts = new ArrayDeque<>();
    long atomCount = 0;
    long lastAtomCount = 0;
    Matcher matcher = TOKEN.matcher(source);
    for (int offset = 0; matcher.find(offset); ) {
      String token = matcher.group();
      offset = matcher.end();
      long operandStart = atomCount++;
      if (matcher.group(1) != null) {
        String maximum = matcher.group(2) == null ? "" : matcher.group(2);
        long repeatCount = Long.parseLong(maximum.isEmpty() ? matcher.group(1) : maximum);
        operandStart -= lastAtomCount;
        atomCount = operandStart + Math.max(1, repeatCount) * lastAtomCount;
        output.append(token.replaceAll("\\b0+(?=\\d)", "")); // RE2 takes {02} literally.
      } else if (token.equals("(?")) {
        throw new PatternSyntaxException("lookaround and inline flags are not supported");
      } else if (token.startsWith("(")) {
        groupStarts.push(operandStart);
        output.append("(?:");
      } else if (token.equals(")") && !groupStarts.isEmpty()) {
        operandStart = groupStarts.pop();
        output.append(token);
      } else if (token.startsWith("[")) {
        offset = translateClass(source, offset, token, output);
      } else if (token.equals(".")) {
        output.append("[^\\n\\r\\x{2028}\\x{2029}]");
      } else {
        boolean isSpaceClass = token.equalsIgnoreCase("\\s");
        output.append(isSpaceClass ? "[" + translateToken(token) + "]" : translateToken(token));
      }
      lastAtomCount = atomCount - operandStart;
      if (atomCount > MAX_ATOM_COUNT) {
        throw new PatternSyntaxException(
            "its repetitions expand to over " + MAX_ATOM_COUNT + " atoms; use maxLength instead");
      }
    }
    return atomCount;
  }

  /** Translates the class whose {@code opening} ends at {@code offset}, and returns its end. */
  private static int translateClass(
      String source, int offset, String opening, StringBuilder output) {
    if (source.startsWith("]", offset)) {
      output.append(opening.equals("[") ? "[^" : "[").append("\\x00-\\x{10ffff}]");
      return offset + 1;
    }
    output.append(opening);
    Matcher matcher = CLASS_TOKEN.matcher(source).region(offset, source.length());
    while (matcher.find()) {
      String token = matcher.group();
      output.append(
          switch (token) {
            case "[" -> "\\[";
            case "\\b" -> "\\x08";
            default -> translateToken(token);
          });
      if (token.equals("]")) {
        return matcher.end();
      }
    }
    throw new PatternSyntaxException("missing closing ]");
  }

  private static String translateToken(String token) {
    if (token.length() < 2 || token.charAt(0) != '\\') {
      return token;
    }
    return switch (token.charAt(1)) {
      case 's' -> SPACES;
      case 'S' -> NON_SPACES;
      case 'p', 'P' ->
          token.substring(0, 2)
              + RegularExpressions.replaceLongformCharacterProperties("\\p" + token.substring(2))
                  .substring(2);
      case 'c' -> token.length() == 3 ? "\\x%02x".formatted(token.charAt(2) % 32) : token;
      case 'u' -> translateUnicodeEscape(token);
      case '1', '2', '3', '4', '5', '6', '7', '8', '9', 'k' ->
          throw new PatternSyntaxException("backreferences are not supported");
      case 'a', 'A', 'z', 'Q', 'E', 'C' ->
          throw new PatternSyntaxException(token + " is not an escape of ECMA-262");
      default -> token;
    };
  }

  private static String translateUnicodeEscape(String token) {
    if (token.length() == 2 || token.charAt(2) == '{') {
      return "\\x" + token.substring(2);
    }
    StringBuilder text = new StringBuilder();
    for (int offset = 0; offset < token.length(); offset += 6) {
      text.append((char) Integer.parseInt(token, offset + 2, offset + 6, 16));
    }
    return "\\x{%x}".formatted(text.codePointAt(0));
  }
}
