package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** One pass of a {@link EncodingCheck} over a document that the mapper has accepted. */
final class EncodingScan {
  /** Jackson's default limit. */
  private static final int MAX_DEPTH = 1000;

  final JsonInput input;

  /** The member names that lead to the current value, as the class names them. */
  private String[] path = new String[4];

  private int depth;

  private final Predicate<List<String>> isIndexed;

  EncodingScan(JsonInput input, Predicate<List<String>> isIndexed) {
    this.input = input;
    this.isIndexed = isIndexed;
  }

  /** Applies {@code check} to the next value or, as an index does, to each of its elements. */
  void checkValue(EncodingCheck check) throws IOException {
    if (input.peekByte() == '[') {
      for (boolean hasItem = input.seekFirstItem('[', ']');
          hasItem;
          hasItem = input.seekNextItem(']')) {
        checkValue(check);
      }
    } else if (!input.trySkipNull()) {
      check.checkValue(this);
    }
  }

  void enterMember(String name) {
    if (depth == path.length) {
      path = Arrays.copyOf(path, 2 * depth);
    }
    path[depth++] = name;
  }

  void exitMember() {
    depth--;
  }

  void skipValue() {
    input.skipValue(MAX_DEPTH);
  }

  /** Returns the content of the next value if it is a string, and otherwise its JSON. */
  String readText() {
    if (input.peekByte() == '"') {
      return input.readString();
    }
    int start = input.getPosition();
    skipValue();
    return input.copyText(start);
  }

  /** Fails the row, unless the mapper accepts nonstandard JSON and the scan has met some. */
  void reject(String problem) throws IOException {
    if (!input.isDeclined()) {
      throw new IOException("member /" + String.join("/", getPath()) + " " + problem);
    }
  }

  /** Fails the row if an index reads the current member or a part of it. */
  void rejectIfIndexed(String storedText) throws IOException {
    if (isIndexed.test(getPath())) {
      reject("is indexed and stored as '" + storedText + "', so a query for its value misses it");
    }
  }

  private List<String> getPath() {
    return Arrays.asList(path).subList(0, depth);
  }
}
