package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * JSON for tests, in which {@code '} is a double quote, {@code =} the colon of a default value, and
 * {@code ~} that of a type id. The strings of a marked value contain no comma or bracket.
 */
public final class MarkedJson {
  private MarkedJson() {}

  public static byte[] toJson(String text) {
    StringBuilder json = new StringBuilder(text.replace('\'', '"'));
    for (int index = json.length() - 1; index > 0; index--) {
      char character = json.charAt(index);
      if ((character == '=' || character == '~') && json.charAt(index - 1) == '"') {
        byte[] value = json.substring(index + 1, findValueEnd(json, index + 1)).getBytes(UTF_8);
        ImpliedMarker marker =
            character == '=' ? ImpliedMarker.DEFAULT_VALUE : ImpliedMarker.TYPE_ID;
        json.replace(index, index + 1, marker.formatMarker(value, 0, value.length) + ':');
      }
    }
    return json.toString().getBytes(UTF_8);
  }

  /** The inverse of {@link #toJson}, which does not check whether the markers are valid. */
  public static String formatJson(byte[] json) {
    return new String(json, UTF_8)
        .replaceAll("\"[ \t]{19}:", "\"~")
        .replaceAll("\"[ \t]{2,18}:", "\"=")
        .replace('"', '\'');
  }

  private static int findValueEnd(CharSequence json, int start) {
    int depth = 0;
    int index = start;
    for (; index < json.length(); index++) {
      char character = json.charAt(index);
      if (depth == 0 && ",]}".indexOf(character) >= 0) {
        break;
      }
      depth += "[{".indexOf(character) >= 0 ? 1 : "]}".indexOf(character) >= 0 ? -1 : 0;
    }
    return index;
  }
}
