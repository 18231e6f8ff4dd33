package io.revmirror.cli.transfer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.cli.command.Json;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.read.IndexedPointer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses a member whose name differs from an indexed one only in case, spaces or invisible
 * characters. The store would accept the row and leave it out of the index.
 */
final class IndexedNameCheck {
  /** The members that are indexed in the rows under {@code keyPrefix}. */
  private record Scope(byte[] keyPrefix, Member root) {}

  /** One level of the indexed paths. Children are keyed by their normalized names. */
  private record Member(Set<String> spellings, Map<String, Member> children) {
    Member() {
      this(new TreeSet<>(), new HashMap<>());
    }

    void addPath(JsonPointer path) {
      if (path.matches()) {
        return;
      }
      String name = path.getMatchingProperty();
      Member child = children.computeIfAbsent(normalizeName(name), _ -> new Member());
      child.spellings.add(name);
      child.addPath(path.tail());
      if (path.mayMatchElement()) {
        addPath(path.tail());
      }
    }
  }

  /** Longest prefix first. */
  private final List<Scope> scopes = new ArrayList<>();

  IndexedNameCheck(List<IndexedPointer> pointers) {
    Set<byte[]> keyPrefixes = new TreeSet<>(Keys.ORDER);
    pointers.forEach(indexed -> keyPrefixes.add(indexed.keyPrefix()));
    for (byte[] keyPrefix : keyPrefixes) {
      Member root = new Member();
      for (IndexedPointer indexed : pointers) {
        if (Keys.hasPrefix(keyPrefix, indexed.keyPrefix())) {
          root.addPath(JsonPointer.compile(indexed.pointer()));
        }
      }
      scopes.add(new Scope(keyPrefix, root));
    }
    scopes.sort(Comparator.comparingInt(scope -> -scope.keyPrefix().length));
  }

  void checkRow(RowParser.ParsedRow row) {
    for (Scope scope : scopes) {
      if (Keys.hasPrefix(row.key(), scope.keyPrefix())) {
        try (JsonParser parser = Json.MAPPER.createParser(row.value())) {
          parser.nextToken();
          checkValue(parser, scope.root());
        } catch (IOException _) {
          // The store rejects a malformed value, and names the index that needs it.
        }
        return;
      }
    }
  }

  private static void checkValue(JsonParser parser, Member parent) throws IOException {
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        checkValue(parser, parent);
      }
    } else if (parser.hasToken(JsonToken.START_OBJECT)) {
      while (parser.nextValue() != JsonToken.END_OBJECT) {
        String name = parser.currentName();
        Member member = parent.children().get(normalizeName(name));
        if (member == null) {
          parser.skipChildren();
        } else if (member.spellings().contains(name)) {
          checkValue(parser, member);
        } else {
          throw new IllegalArgumentException(
              "'"
                  + name
                  + "' would not be indexed: it differs only in case or spacing from the indexed '"
                  + member.spellings().iterator().next()
                  + "'; rename it, or pass --allow-similar-names");
        }
      }
    }
  }

  private static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder(name.length());
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (!CsvCell.isSpace(character) && Character.getType(character) != Character.FORMAT) {
        normalized.append(Character.toLowerCase(Character.toUpperCase(character)));
      }
    }
    return normalized.toString();
  }
}
