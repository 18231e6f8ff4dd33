package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored scalar that the mapper does not write back, possibly within an object or array.
 *
 * @param owner the innermost written object of the merged value whose stored form contains it
 */
record UnwrittenMember(String pointer, Scalar stored, @Nullable Object owner) {
  /** Does not occur in a field by chance. */
  private static final String TEXT_SENTINEL = "1357924681";

  /** Small, because a setter may allocate or iterate according to its argument. */
  private static final int NUMBER_SENTINEL = 21397;

  /** A short {@code sentinel} must be a prefix, since the last digits of a clock could match it. */
  static boolean containsSentinel(String text, String sentinel) {
    return sentinel.length() < TEXT_SENTINEL.length()
        ? text.startsWith(sentinel)
        : text.contains(sentinel);
  }

  boolean isBoolean() {
    return !stored.isString() && !stored.isNumber() && !stored.isNullOrAbsent();
  }

  /** Returns replacements for this member that can be recognized in a field, best first. */
  List<Scalar> listSentinels() {
    String text = stored.text();
    boolean isText = stored.isString() && !text.chars().allMatch(Character::isDigit);
    int number =
        text.startsWith(Integer.toString(NUMBER_SENTINEL)) ? NUMBER_SENTINEL + 1 : NUMBER_SENTINEL;
    Scalar sentinel =
        new Scalar(isText ? TEXT_SENTINEL : Integer.toString(number), !stored.isNumber());
    return stored.isString() && text.length() >= TEXT_SENTINEL.length()
        ? List.of(sentinel, new Scalar(replaceCharacters(text), true))
        : List.of(sentinel);
  }

  /** Returns another string of the same format, for a setter that validates its argument. */
  private static String replaceCharacters(String text) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      char original = characters[index];
      if (Character.isLetterOrDigit(original)) {
        char first =
            Character.isDigit(original) ? '1' : Character.isUpperCase(original) ? 'A' : 'a';
        characters[index] = original == first ? (char) (first + 1) : first;
      }
    }
    return new String(characters);
  }
}
