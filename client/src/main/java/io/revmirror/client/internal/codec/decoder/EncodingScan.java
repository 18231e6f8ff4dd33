package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One pass of a {@link EncodingCheck} over a document that the mapper has accepted. */
final class EncodingScan {
  /** Jackson's default limit. */
  private static final int MAX_DEPTH = 1000;

  final JsonInput input;

  /** The position of the bean whose member is about to be checked. */
  int ownerStart;

  /** The member names that lead to the current value, as the class names them. */
  private String[] path = new String[4];

  private int depth;

  private final Predicate<List<String>> isIndexed;

  EncodingScan(JsonInput input, Predicate<List<String>> isIndexed) {
    this.input = input;
    this.isIndexed = isIndexed;
  }

  /** Applies {@code check} to the next value, unless that is null. */
  void checkValue(EncodingCheck check) throws IOException {
    if (input.peekByte() == '[') {
      check.checkArray(this);
    } else if (!input.trySkipNull()) {
      check.checkValue(this);
    }
  }

  void checkElements(EncodingCheck check) throws IOException {
    for (boolean hasItem = input.seekFirstItem('[', ']');
        hasItem;
        hasItem = input.seekNextItem(']')) {
      checkValue(check);
    }
  }

  /**
   * If the next value is an array of a string and one more element, returns that string and moves
   * to the element. Otherwise returns null and stays.
   */
  @Nullable String tryEnterTypeWrapper() {
    int start = input.getPosition();
    if (input.seekFirstItem('[', ']') && input.peekByte() == '"') {
      String typeId = input.readString();
      if (input.seekNextItem(']')) {
        int valueStart = input.getPosition();
        skipValue();
        if (!input.seekNextItem(']')) {
          input.setPosition(valueStart);
          return typeId;
        }
      }
    }
    input.setPosition(start);
    return null;
  }

  /** Returns the text of member {@code name} of the object at {@code objectStart}, and stays. */
  @Nullable String findMemberText(int objectStart, String name) {
    int position = input.getPosition();
    String text = null;
    input.setPosition(objectStart);
    for (boolean hasMember = input.seekFirstItem('{', '}');
        hasMember;
        hasMember = input.seekNextItem('}')) {
      if (input.readKey().equals(name)) {
        text = readText();
        break;
      }
      skipValue();
    }
    input.setPosition(position);
    return text;
  }

  /** Returns the JSON of the value at {@code start}, and stays. */
  String copyValue(int start) {
    int position = input.getPosition();
    input.setPosition(start);
    skipValue();
    String json = input.copyText(start);
    input.setPosition(position);
    return json;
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

  /** Fails the row, unless the scan has met nonstandard JSON and must be repeated without it. */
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
