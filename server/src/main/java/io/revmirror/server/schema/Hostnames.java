package io.revmirror.server.schema;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.IDNA;
import com.ibm.icu.text.UnicodeSet;
import java.util.Arrays;
import java.util.regex.Pattern;

/** The host names of RFC 1123, in which a label that starts with "xn--" must be an A-label. */
final class Hostnames {
  /** The 255 octets of a name in DNS include the first label's length and the root label. */
  private static final int MAX_LENGTH = 253;

  private static final Pattern LABEL = Pattern.compile("(?!-)[A-Za-z0-9-]{1,63}+(?<!-)");
  private static final String ACE_PREFIX = "xn--";

  private static final IDNA CONVERTER =
      IDNA.getUTS46Instance(
          IDNA.NONTRANSITIONAL_TO_ASCII
              | IDNA.NONTRANSITIONAL_TO_UNICODE
              | IDNA.USE_STD3_RULES
              | IDNA.CHECK_BIDI
              | IDNA.CHECK_CONTEXTJ
              | IDNA.CHECK_CONTEXTO);

  /** The code points that RFC 5892 admits although they are neither letters nor digits. */
  private static final UnicodeSet ADMITTED_EXCEPTIONS =
      new UnicodeSet()
          .addAll("-\u00b7\u0375\u05f3\u05f4\u06fd\u06fe\u0f0b\u200c\u200d\u3007\u30fb")
          .freeze();

  /** The disallowed exceptions of RFC 5892, and its ignorable blocks. */
  private static final UnicodeSet DISALLOWED_EXCEPTIONS =
      new UnicodeSet(0x20d0, 0x20ff, 0x302e, 0x302f, 0x3031, 0x3035, 0x1d100, 0x1d24f)
          .addAll("\u0640\u07fa\u303b")
          .freeze();

  private Hostnames() {}

  static boolean isHostname(String text) {
    return text.length() <= MAX_LENGTH
        && Arrays.stream(text.split("\\.", -1)).allMatch(Hostnames::isLabel);
  }

  private static boolean isLabel(String label) {
    return LABEL.matcher(label).matches()
        && (!label.regionMatches(/* ignoreCase= */ true, 0, ACE_PREFIX, 0, ACE_PREFIX.length())
            || isALabel(label));
  }

  /** ICU checks all rules of RFC 5891, but admits symbols and punctuation, as UTS 46 does. */
  private static boolean isALabel(String label) {
    IDNA.Info decoding = new IDNA.Info();
    StringBuilder decoded = CONVERTER.labelToUnicode(label, new StringBuilder(), decoding);
    return !decoding.hasErrors()
        && decoded.codePoints().allMatch(Hostnames::isAdmitted)
        && label.equalsIgnoreCase(
            CONVERTER.labelToASCII(decoded, new StringBuilder(), new IDNA.Info()).toString());
  }

  private static boolean isAdmitted(int codePoint) {
    return switch (UCharacter.getType(codePoint)) {
      case UCharacterCategory.LOWERCASE_LETTER,
          UCharacterCategory.UPPERCASE_LETTER,
          UCharacterCategory.OTHER_LETTER,
          UCharacterCategory.MODIFIER_LETTER,
          UCharacterCategory.DECIMAL_DIGIT_NUMBER,
          UCharacterCategory.NON_SPACING_MARK,
          UCharacterCategory.COMBINING_SPACING_MARK ->
          !DISALLOWED_EXCEPTIONS.contains(codePoint) && !isOldHangulJamo(codePoint);
      default -> ADMITTED_EXCEPTIONS.contains(codePoint);
    };
  }

  private static boolean isOldHangulJamo(int codePoint) {
    return switch (UCharacter.getIntPropertyValue(codePoint, UProperty.HANGUL_SYLLABLE_TYPE)) {
      case UCharacter.HangulSyllableType.LEADING_JAMO,
          UCharacter.HangulSyllableType.VOWEL_JAMO,
          UCharacter.HangulSyllableType.TRAILING_JAMO ->
          true;
      default -> false;
    };
  }
}
