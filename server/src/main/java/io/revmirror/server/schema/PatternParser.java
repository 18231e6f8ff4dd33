package io.revmirror.server.schema;

import com.ibm.icu.text.UnicodeSet;
import com.networknt.schema.SchemaException;
import io.revmirror.server.schema.EcmaPattern.Instruction;
import io.revmirror.server.schema.EcmaPattern.Opcode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the grammar of ECMA-262 in Unicode mode into an {@link EcmaPattern}. It refuses the
 * constructs that no automaton can match: lookaround and backreferences.
 *
 * <p>A stored schema may have syntax of RE2 that 0.6.0 accepted and this grammar lacks, such as
 * {@code \-} or {@code \p{Greek}}. With {@code allowsLegacySyntax}, it keeps RE2's meaning.
 */
final class PatternParser {
  private static final int MAX_PATTERN_LENGTH = 1024;

  /** The most characters, classes and operators after counted repetitions have been expanded. */
  private static final int MAX_ATOM_COUNT = 2048;

  private static final int UNBOUNDED = Integer.MAX_VALUE;
  private static final int INSTRUCTION_BYTES = 32;
  private static final int[] NO_BOUNDARIES = {};

  private static final String SYNTAX_CHARACTERS = "^$\\.*+?()[]{}|/";
  private static final UnicodeSet DIGITS = new UnicodeSet('0', '9').freeze();
  private static final UnicodeSet WORD_CHARACTERS =
      new UnicodeSet('0', '9', 'A', 'Z', '_', '_', 'a', 'z').freeze();
  private static final UnicodeSet LINE_TERMINATORS =
      new UnicodeSet('\n', '\n', '\r', '\r', 0x2028, 0x2029).freeze();
  private static final UnicodeSet SPACES =
      new UnicodeSet('\t', '\r', 0x2000, 0x200a, 0x2028, 0x2029)
          .addAll(" \u00a0\u1680\u202f\u205f\u3000\ufeff")
          .freeze();

  private static final Pattern COUNTS = Pattern.compile("\\{(\\d+)(?:,(\\d*))?\\}");
  private static final Pattern GROUP_NAME = Pattern.compile("\\?<([^=!>][^>]*)>");
  private static final Pattern PROPERTY = Pattern.compile("\\{(\\^?)([^}]*)\\}|([A-Z])");
  private static final Pattern CONTROL_LETTER = Pattern.compile("[A-Za-z]");
  private static final Pattern OCTAL_DIGITS = Pattern.compile("[0-7]{1,2}");
  private static final Pattern HEX_BYTE = Pattern.compile("\\p{XDigit}{2}");
  private static final Pattern HEX_CODE_UNIT = Pattern.compile("\\p{XDigit}{4}");
  private static final Pattern HEX_CODE_POINT =
      Pattern.compile("\\{0*((?:10|\\p{XDigit})?\\p{XDigit}{1,4})\\}");
  private static final Pattern TRAIL_SURROGATE =
      Pattern.compile("\\\\u([dD][c-fC-F]\\p{XDigit}{2})");

  private final String source;
  private final boolean allowsLegacySyntax;
  private final Set<String> groupNames = new HashSet<>();
  private int offset;
  private long atomCount;
  private long setBytes;

  private PatternParser(String source, boolean allowsLegacySyntax) {
    this.source = source;
    this.allowsLegacySyntax = allowsLegacySyntax;
  }

  /** Throws a {@link SchemaException} that names {@code source} and the cause. */
  static EcmaPattern parsePattern(String source, boolean allowsLegacySyntax) {
    if (source.length() > MAX_PATTERN_LENGTH) {
      throw new SchemaException(
          "a pattern has " + source.length() + " characters, limit " + MAX_PATTERN_LENGTH);
    }
    PatternParser parser = new PatternParser(source, allowsLegacySyntax);
    List<Instruction> program = parser.parseDisjunction();
    if (parser.offset < source.length()) {
      throw parser.createError("unmatched )");
    }
    long heapBytes = parser.setBytes + INSTRUCTION_BYTES * (program.size() + 4L);
    return new EcmaPattern(program, parser.atomCount, heapBytes);
  }

  private List<Instruction> parseDisjunction() {
    List<Instruction> program = parseAlternative();
    while (skipText("|")) {
      addAtoms(1);
      List<Instruction> alternative = parseAlternative();
      program.addFirst(createInstruction(Opcode.FORK, program.size() + 2));
      program.add(createInstruction(Opcode.JUMP, alternative.size() + 1));
      program.addAll(alternative);
    }
    return program;
  }

  private List<Instruction> parseAlternative() {
    List<Instruction> program = new ArrayList<>();
    while (offset < source.length() && !startsWith("|") && !startsWith(")")) {
      long startAtomCount = atomCount;
      addAtoms(1);
      Opcode assertion = parseAssertion();
      List<Instruction> term =
          assertion == null ? parseAtom() : List.of(createInstruction(assertion, 0));
      boolean isRepeatable = assertion == null || allowsLegacySyntax;
      program.addAll(isRepeatable ? parseQuantifier(term, atomCount - startAtomCount) : term);
    }
    return program;
  }

  private @Nullable Opcode parseAssertion() {
    if (skipText("^")) {
      return Opcode.ASSERT_START;
    }
    if (skipText("$")) {
      return Opcode.ASSERT_END;
    }
    if (skipText("\\b")) {
      return Opcode.ASSERT_WORD_BOUNDARY;
    }
    return skipText("\\B") ? Opcode.ASSERT_NO_WORD_BOUNDARY : null;
  }

  private List<Instruction> parseAtom() {
    if (skipText("(")) {
      return parseGroup();
    }
    UnicodeSet set = parseClassEscape();
    if (set == null) {
      if (skipText("[")) {
        set = parseClass();
      } else if (skipText(".")) {
        set = new UnicodeSet(LINE_TERMINATORS).complement();
      } else {
        int codePoint = parseLiteral();
        set = new UnicodeSet(codePoint, codePoint);
      }
    }
    int[] boundaries = new int[2 * set.getRangeCount()];
    for (int index = 0; index < set.getRangeCount(); index++) {
      boundaries[2 * index] = set.getRangeStart(index);
      boundaries[2 * index + 1] = set.getRangeEnd(index) + 1;
    }
    setBytes += Integer.BYTES * (boundaries.length + 4L);
    return List.of(new Instruction(Opcode.CONSUME, 0, boundaries));
  }

  private int parseLiteral() {
    if (skipText("\\")) {
      return parseCharacterEscape();
    }
    boolean isQuantifier = skipPattern(COUNTS) != null;
    int codePoint = isQuantifier ? '*' : readCodePoint();
    if ("*+?".indexOf(codePoint) >= 0) {
      throw createError("a quantifier has nothing to repeat");
    }
    if ("{}]".indexOf(codePoint) >= 0) {
      requireLegacySyntax("a literal %1$c must be written as \\%1$c".formatted(codePoint));
    }
    return codePoint;
  }

  private List<Instruction> parseGroup() {
    MatchResult name = skipPattern(GROUP_NAME);
    if (name != null) {
      if (!UnicodeProperties.isIdentifier(name.group(1)) || !groupNames.add(name.group(1))) {
        requireLegacySyntax("group name " + name.group(1) + " is invalid or a duplicate");
      }
    } else if (!skipText("?:") && startsWith("?")) {
      throw createError("lookaround and inline flags are not supported");
    }
    List<Instruction> program = parseDisjunction();
    if (!skipText(")")) {
      throw createError("missing closing )");
    }
    addAtoms(1);
    return program;
  }

  /** Returns {@code operand}, repeated by the quantifier that follows it, if there is one. */
  private List<Instruction> parseQuantifier(List<Instruction> operand, long operandAtomCount) {
    int minCount;
    int maxCount;
    MatchResult counts = skipPattern(COUNTS);
    if (counts != null) {
      minCount = parseCount(counts.group(1));
      maxCount = counts.group(2) == null ? minCount : parseCount(counts.group(2));
      if (minCount > maxCount) {
        throw createError("the counts of " + counts.group() + " are out of order");
      }
      addAtoms((Math.max(1, maxCount == UNBOUNDED ? minCount : maxCount) - 1) * operandAtomCount);
    } else if (startsWith("*") || startsWith("+") || startsWith("?")) {
      int quantifier = readCodePoint();
      minCount = quantifier == '+' ? 1 : 0;
      maxCount = quantifier == '?' ? 1 : UNBOUNDED;
      addAtoms(1);
    } else {
      return operand;
    }
    var _ = skipText("?"); // A lazy quantifier matches the same inputs.
    return repeatProgram(operand, minCount, maxCount);
  }

  /** A count above the limit of atoms only has to exceed that limit. */
  private static int parseCount(String digits) {
    return digits.isEmpty()
        ? UNBOUNDED
        : digits
            .chars()
            .reduce(0, (count, digit) -> Math.min(10 * count + digit - '0', MAX_ATOM_COUNT + 1));
  }

  private static List<Instruction> repeatProgram(
      List<Instruction> operand, int minCount, int maxCount) {
    List<Instruction> program = new ArrayList<>();
    for (int count = 0; count < minCount; count++) {
      program.addAll(operand);
    }
    if (maxCount == UNBOUNDED) {
      if (minCount == 0) {
        program.add(createInstruction(Opcode.FORK, operand.size() + 2));
        program.addAll(operand);
      }
      program.add(createInstruction(Opcode.FORK, -operand.size()));
      return program;
    }
    for (int remainingCount = maxCount - minCount; remainingCount > 0; remainingCount--) {
      program.add(createInstruction(Opcode.FORK, remainingCount * (operand.size() + 1)));
      program.addAll(operand);
    }
    return program;
  }

  private UnicodeSet parseClass() {
    boolean isNegated = skipText("^");
    UnicodeSet set = new UnicodeSet();
    while (!skipText("]")) {
      UnicodeSet escapedSet = parseClassEscape();
      if (escapedSet != null) {
        if (startsRange()) {
          requireLegacySyntax("a range cannot start at a class such as \\w; write \\- for a dash");
        }
        set.addAll(escapedSet);
        continue;
      }
      int first = parseClassCharacter();
      int last = startsRange() && skipText("-") ? parseClassCharacter() : first;
      if (first > last) {
        throw createError("a range of a class is out of order");
      }
      set.add(first, last);
    }
    return isNegated ? set.complement() : set;
  }

  private boolean startsRange() {
    return startsWith("-") && !startsWith("-]");
  }

  private int parseClassCharacter() {
    if (offset == source.length()) {
      throw createError("missing closing ]");
    }
    if (!skipText("\\")) {
      return readCodePoint();
    }
    if (skipText("b")) {
      return '\b';
    }
    return skipText("-") ? '-' : parseCharacterEscape();
  }

  /** Returns null unless an escape that stands for a set follows. */
  private @Nullable UnicodeSet parseClassEscape() {
    char letter = startsWith("\\") && offset + 1 < source.length() ? source.charAt(offset + 1) : 0;
    if ("dDsSwWpP".indexOf(letter) < 0) {
      return null;
    }
    offset += 2;
    UnicodeSet set =
        switch (Character.toLowerCase(letter)) {
          case 'd' -> DIGITS;
          case 's' -> SPACES;
          case 'w' -> WORD_CHARACTERS;
          default -> parseProperty();
        };
    return Character.isUpperCase(letter) ? new UnicodeSet(set).complement() : set;
  }

  private UnicodeSet parseProperty() {
    MatchResult property = skipPattern(PROPERTY);
    if (property == null) {
      throw createError("\\p needs a property in braces, such as \\p{L}");
    }
    String name = property.group(2) == null ? property.group(3) : property.group(2);
    UnicodeSet set = UnicodeProperties.findSet(name);
    String cause =
        "\\p%s is not a property of ECMA-262, such as \\p{L} or \\p{Script=Greek}"
            .formatted(property.group());
    if (set == null || !property.group().equals("{" + name + "}")) {
      requireLegacySyntax(cause);
      set = set == null ? UnicodeProperties.findSet("Script=" + name) : set;
    }
    if (set == null) {
      throw createError(cause);
    }
    return "^".equals(property.group(1)) ? new UnicodeSet(set).complement() : set;
  }

  /** Parses what follows a backslash. */
  private int parseCharacterEscape() {
    if (offset == source.length()) {
      throw createError("it ends with a backslash");
    }
    int codePoint = readCodePoint();
    return switch (codePoint) {
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      case 'c' -> requirePattern(CONTROL_LETTER, "\\c needs a letter").charAt(0) % 32;
      case 'x' -> parseHexEscape();
      case 'u' -> parseUnicodeEscape();
      case '0' -> parseZeroEscape();
      case '1', '2', '3', '4', '5', '6', '7', '8', '9', 'k' ->
          throw createError("backreferences are not supported");
      default -> parseIdentityEscape(codePoint);
    };
  }

  private int parseIdentityEscape(int codePoint) {
    if (SYNTAX_CHARACTERS.indexOf(codePoint) < 0) {
      String cause = "\\%c is not an escape of ECMA-262".formatted(codePoint);
      if (codePoint < 0x80 && Character.isLetter(codePoint)) {
        throw createError(cause + " for one character");
      }
      requireLegacySyntax(cause + " in Unicode mode; omit the backslash");
    }
    return codePoint;
  }

  private int parseZeroEscape() {
    if (offset == source.length() || !DIGITS.contains(source.charAt(offset))) {
      return 0;
    }
    requireLegacySyntax("octal escapes are not supported; use \\x");
    MatchResult digits = skipPattern(OCTAL_DIGITS);
    return digits == null ? 0 : Integer.parseInt(digits.group(), 8);
  }

  private int parseHexEscape() {
    if (startsWith("{")) {
      requireLegacySyntax("\\x takes no braces; use \\u");
      return parseUnicodeEscape();
    }
    return Integer.parseInt(requirePattern(HEX_BYTE, "\\x needs 2 hexadecimal digits"), 16);
  }

  private int parseUnicodeEscape() {
    MatchResult codePoint = skipPattern(HEX_CODE_POINT);
    if (codePoint != null) {
      return Integer.parseInt(codePoint.group(1), 16);
    }
    String cause = "\\u needs 4 hexadecimal digits, or a code point in braces";
    MatchResult digits = skipPattern(HEX_CODE_UNIT);
    if (digits == null) {
      requireLegacySyntax(cause);
      return Integer.parseInt(requirePattern(HEX_BYTE, cause), 16);
    }
    char unit = (char) Integer.parseInt(digits.group(), 16);
    MatchResult trail = Character.isHighSurrogate(unit) ? skipPattern(TRAIL_SURROGATE) : null;
    return trail == null
        ? unit
        : Character.toCodePoint(unit, (char) Integer.parseInt(trail.group(1), 16));
  }

  private void addAtoms(long count) {
    atomCount += count;
    if (atomCount > MAX_ATOM_COUNT) {
      throw createError(
          "its repetitions expand to over " + MAX_ATOM_COUNT + " atoms; use maxLength instead");
    }
  }

  private static Instruction createInstruction(Opcode opcode, int targetOffset) {
    return new Instruction(opcode, targetOffset, NO_BOUNDARIES);
  }

  private int readCodePoint() {
    int codePoint = source.codePointAt(offset);
    offset += Character.charCount(codePoint);
    return codePoint;
  }

  private boolean startsWith(String text) {
    return source.startsWith(text, offset);
  }

  private boolean skipText(String text) {
    boolean isPresent = startsWith(text);
    offset += isPresent ? text.length() : 0;
    return isPresent;
  }

  private @Nullable MatchResult skipPattern(Pattern pattern) {
    Matcher matcher = pattern.matcher(source).region(offset, source.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    offset = matcher.end();
    return matcher;
  }

  private String requirePattern(Pattern pattern, String cause) {
    MatchResult match = skipPattern(pattern);
    if (match == null) {
      throw createError(cause);
    }
    return match.group();
  }

  private void requireLegacySyntax(String cause) {
    if (!allowsLegacySyntax) {
      throw createError(cause);
    }
  }

  private SchemaException createError(String cause) {
    return new SchemaException("pattern %s: %s".formatted(source, cause));
  }
}
