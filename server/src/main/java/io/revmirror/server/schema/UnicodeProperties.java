package io.revmirror.server.schema;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.UnicodeSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The Unicode properties of ECMA-262. The tables are those of ICU and not of the JDK, so that all
 * nodes of a release agree. Other tables change which rows are valid, so they need a step like
 * {@link RuleUpgrade}. Thread-safe.
 */
final class UnicodeProperties {
  /** The long names of the binary properties that ECMA-262 admits. */
  static final Set<String> BINARY_NAMES =
      Set.of(
          """
          ASCII_Hex_Digit Alphabetic Bidi_Control Bidi_Mirrored Case_Ignorable Cased
          Changes_When_Casefolded Changes_When_Casemapped Changes_When_Lowercased
          Changes_When_NFKC_Casefolded Changes_When_Titlecased Changes_When_Uppercased Dash
          Default_Ignorable_Code_Point Deprecated Diacritic Emoji Emoji_Component Emoji_Modifier
          Emoji_Modifier_Base Emoji_Presentation Extended_Pictographic Extender Grapheme_Base
          Grapheme_Extend Hex_Digit IDS_Binary_Operator IDS_Trinary_Operator ID_Continue ID_Start
          Ideographic Join_Control Logical_Order_Exception Lowercase Math Noncharacter_Code_Point
          Pattern_Syntax Pattern_White_Space Quotation_Mark Radical Regional_Indicator
          Sentence_Terminal Soft_Dotted Terminal_Punctuation Unified_Ideograph Uppercase
          Variation_Selector White_Space XID_Continue XID_Start
          """
              .split("\\s"));

  /** The short name, the long name and further aliases. */
  private static final int MAX_ALIAS_COUNT = 4;

  private static final int ZERO_WIDTH_NON_JOINER = 0x200c;
  private static final int ZERO_WIDTH_JOINER = 0x200d;

  /** Holds only valid expressions, of which there are about 1,500. */
  private static final Map<String, UnicodeSet> SETS = new ConcurrentHashMap<>();

  private UnicodeProperties() {}

  /** Returns the frozen set of {@code \p{expression}}, or null if ECMA-262 has no such property. */
  static @Nullable UnicodeSet findSet(String expression) {
    return SETS.computeIfAbsent(expression, UnicodeProperties::createSet);
  }

  static boolean isIdentifier(String name) {
    int first = name.codePointAt(0);
    return (first == '$' || first == '_' || UCharacter.hasBinaryProperty(first, UProperty.ID_START))
        && name.codePoints().skip(1).allMatch(UnicodeProperties::isIdentifierPart);
  }

  private static boolean isIdentifierPart(int codePoint) {
    return codePoint == '$'
        || codePoint == ZERO_WIDTH_NON_JOINER
        || codePoint == ZERO_WIDTH_JOINER
        || UCharacter.hasBinaryProperty(codePoint, UProperty.ID_CONTINUE);
  }

  private static @Nullable UnicodeSet createSet(String expression) {
    int separatorIndex = expression.indexOf('=');
    String value = expression.substring(separatorIndex + 1);
    UnicodeSet set =
        switch (expression.substring(0, separatorIndex + 1)) {
          case "General_Category=", "gc=" -> createValueSet(UProperty.GENERAL_CATEGORY_MASK, value);
          case "Script=", "sc=" -> createValueSet(UProperty.SCRIPT, value);
          case "Script_Extensions=", "scx=" -> createValueSet(UProperty.SCRIPT_EXTENSIONS, value);
          case "" -> createLoneNameSet(value);
          default -> null;
        };
    // ICU also knows the codes of scripts that Unicode does not encode.
    return set == null || set.isEmpty() ? null : set.freeze();
  }

  private static @Nullable UnicodeSet createLoneNameSet(String name) {
    return switch (name) {
      case "Any" -> new UnicodeSet(0, Character.MAX_CODE_POINT);
      case "ASCII" -> new UnicodeSet(0, 0x7f);
      case "Assigned" -> new UnicodeSet().applyPropertyAlias("gc", "Cn").complement();
      default -> {
        for (String longName : BINARY_NAMES) {
          int property = UCharacter.getPropertyEnum(longName);
          if (hasAlias(index -> UCharacter.getPropertyName(property, index), name)) {
            yield new UnicodeSet().applyIntPropertyValue(property, 1);
          }
        }
        yield createValueSet(UProperty.GENERAL_CATEGORY_MASK, name);
      }
    };
  }

  private static @Nullable UnicodeSet createValueSet(int property, String name) {
    int namingProperty = property == UProperty.SCRIPT_EXTENSIONS ? UProperty.SCRIPT : property;
    int value;
    try {
      value = UCharacter.getPropertyValueEnum(namingProperty, name);
    } catch (IllegalArgumentException _) {
      return null;
    }
    return hasAlias(index -> UCharacter.getPropertyValueName(namingProperty, value, index), name)
        ? new UnicodeSet().applyIntPropertyValue(property, value)
        : null;
  }

  /** ICU finds a name regardless of case, spaces and underscores. ECMA-262 needs it exactly. */
  private static boolean hasAlias(IntFunction<@Nullable String> aliases, String name) {
    try {
      for (int index = 0; index < MAX_ALIAS_COUNT; index++) {
        if (name.equals(aliases.apply(index))) {
          return true;
        }
      }
      return false;
    } catch (IllegalArgumentException _) { // The index is beyond the last alias.
      return false;
    }
  }
}
