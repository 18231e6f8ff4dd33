package io.revmirror.cli.shell;

import java.util.ArrayList;
import java.util.List;

/** Splits a line by POSIX quoting rules. Nothing is expanded; {@code #} starts a comment. */
final class ShellWords {
  private static final String ESCAPABLE_IN_DOUBLE_QUOTES = "\"\\$`";

  private final String line;
  private int position;

  private ShellWords(String line) {
    this.line = line;
  }

  static List<String> splitLine(String line) {
    return new ShellWords(line).readWords();
  }

  private List<String> readWords() {
    List<String> words = new ArrayList<>();
    while (position < line.length() && line.charAt(position) != '#') {
      if (isAtSeparator()) {
        position++;
      } else {
        words.add(readWord());
      }
    }
    return words;
  }

  private String readWord() {
    StringBuilder word = new StringBuilder();
    while (position < line.length() && !isAtSeparator()) {
      char next = readCharacter();
      switch (next) {
        case '\\' -> word.append(readCharacter());
        case '\'', '"' -> appendQuotedText(word, next);
        default -> word.append(next);
      }
    }
    return word.toString();
  }

  private void appendQuotedText(StringBuilder word, char quote) {
    for (char next = readCharacter(); next != quote; next = readCharacter()) {
      if (quote == '"' && next == '\\') {
        next = readCharacter();
        if (ESCAPABLE_IN_DOUBLE_QUOTES.indexOf(next) < 0) {
          word.append('\\');
        }
      }
      word.append(next);
    }
  }

  private boolean isAtSeparator() {
    return line.charAt(position) == ' ' || line.charAt(position) == '\t';
  }

  private char readCharacter() {
    if (position == line.length()) {
      throw new IllegalArgumentException("the line ends inside quotes or after a backslash");
    }
    return line.charAt(position++);
  }
}
