package io.revmirror.client.internal.codec.decoder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Texts <em>resemble</em> each other if their letters and digits are equal, ignoring case. */
public final class SimilarNames {
  private SimilarNames() {}

  /** Returns a candidate that resembles {@code text}. Text without a letter or digit has none. */
  public static @Nullable String findResembling(String text, Collection<String> candidates) {
    for (String candidate : candidates) {
      if (resembles(text, candidate)) {
        return candidate;
      }
    }
    return null;
  }

  /** Most names differ in their first letter, which spares copying them. */
  static boolean resemblesAscii(byte[] json, int quoteIndex, int end, byte[] name) {
    char first = (char) (quoteIndex + 1 < end ? json[quoteIndex + 1] : '"');
    char expected = (char) name[0];
    if (Character.isLetter(first)
        && Character.isLetter(expected)
        && (first | ' ') != (expected | ' ')) {
      return false;
    }
    return resembles(
        new String(json, quoteIndex, end - quoteIndex, ISO_8859_1), new String(name, ISO_8859_1));
  }

  private static boolean resembles(String first, String second) {
    int firstIndex = skipSeparators(first, 0);
    int secondIndex = skipSeparators(second, 0);
    boolean isEmpty = firstIndex == first.length();
    while (firstIndex < first.length() && secondIndex < second.length()) {
      if (foldCase(first.charAt(firstIndex)) != foldCase(second.charAt(secondIndex))) {
        return false;
      }
      firstIndex = skipSeparators(first, firstIndex + 1);
      secondIndex = skipSeparators(second, secondIndex + 1);
    }
    return !isEmpty && firstIndex == first.length() && secondIndex == second.length();
  }

  private static int skipSeparators(String text, int start) {
    int index = start;
    while (index < text.length() && !Character.isLetterOrDigit(text.charAt(index))) {
      index++;
    }
    return index;
  }

  private static char foldCase(char character) {
    return Character.toLowerCase(Character.toUpperCase(character));
  }
}
