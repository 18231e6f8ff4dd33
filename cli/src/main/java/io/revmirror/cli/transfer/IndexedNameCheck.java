package io.revmirror.cli.transfer;

import static io.revmirror.protocol.read.IndexedPointer.normalizeName;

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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Refuses a member whose name differs from an indexed one only in case, spaces or invisible
 * characters. The store would accept the row and leave it out of the index.
 */
final class IndexedNameCheck {
  private static final int MAX_CACHED_QUERY_COUNT = 10_000;
  private static final int MAX_CACHED_NAME_COUNT = 256;

  /** The members that are indexed in the rows under {@code keyPrefix}. */
  private record Scope(byte[] keyPrefix, Member root, boolean hasHiddenIndex) {
    void addPointers(List<IndexedPointer> pointers) {
      for (IndexedPointer indexed : pointers) {
        if (Keys.hasPrefix(keyPrefix, indexed.keyPrefix())) {
          root.addPath(JsonPointer.compile(indexed.pointer()));
        }
      }
    }
  }

  /** Whether a hidden index reads the member {@code name} below {@code parentNames}. */
  private record NameQuery(List<String> parentNames, String name) {}

  /**
   * The level of the indexed paths that {@code names} lead to. These and the keys of {@code
   * children} are normalized.
   */
  private record Member(List<String> names, Set<String> spellings, Map<String, Member> children) {
    Member(List<String> names) {
      this(names, new TreeSet<>(), new HashMap<>());
    }

    void addPath(JsonPointer path) {
      if (path.matches()) {
        return;
      }
      String name = path.getMatchingProperty();
      Member child =
          children.computeIfAbsent(
              normalizeName(name),
              key -> new Member(Stream.concat(names.stream(), Stream.of(key)).toList()));
      child.spellings.add(name);
      child.addPath(path.tail());
      if (path.mayMatchElement()) {
        addPath(path.tail());
      }
    }
  }

  /** Longest prefix first. */
  private final List<Scope> scopes = new ArrayList<>();

  private final Function<List<String>, List<IndexedPointer>> pointerReader;
  private final Set<NameQuery> queryCache = new HashSet<>();
  private final Map<String, String> normalizedNames = new HashMap<>();
  private final Set<String> pendingNames = new HashSet<>();

  /**
   * {@code pointerReader} returns the indexed pointers. It truncates those of an index that the
   * writer may not read to the normalized names that it is passed.
   */
  IndexedNameCheck(Function<List<String>, List<IndexedPointer>> pointerReader) {
    this.pointerReader = pointerReader;
    List<IndexedPointer> pointers = pointerReader.apply(List.of());
    Set<byte[]> keyPrefixes = new TreeSet<>(Keys.ORDER);
    pointers.forEach(indexed -> keyPrefixes.add(indexed.keyPrefix()));
    for (byte[] keyPrefix : keyPrefixes) {
      boolean hasHiddenIndex =
          pointers.stream()
              .anyMatch(
                  indexed ->
                      indexed.pointer().isEmpty()
                          && Keys.hasPrefix(keyPrefix, indexed.keyPrefix()));
      Scope scope = new Scope(keyPrefix, new Member(List.of()), hasHiddenIndex);
      scope.addPointers(pointers);
      scopes.add(scope);
    }
    scopes.sort(Comparator.comparingInt(scope -> -scope.keyPrefix().length));
  }

  void checkRow(RowParser.ParsedRow row) {
    for (Scope scope : scopes) {
      if (Keys.hasPrefix(row.key(), scope.keyPrefix())) {
        if (queryCache.size() > MAX_CACHED_QUERY_COUNT) {
          queryCache.clear();
        }
        checkDocument(row.value(), scope);
        while (!pendingNames.isEmpty()) {
          List<IndexedPointer> pointers = pointerReader.apply(List.copyOf(pendingNames));
          pendingNames.clear();
          scopes.forEach(each -> each.addPointers(pointers));
          checkDocument(row.value(), scope);
        }
        return;
      }
    }
  }

  /** Skips the members that need a query first, and adds their paths to {@code pendingNames}. */
  private void checkDocument(byte[] document, Scope scope) {
    try (JsonParser parser = Json.MAPPER.createParser(document)) {
      parser.nextToken();
      checkValue(parser, scope, scope.root());
    } catch (IOException _) {
      // The store rejects a malformed value, and names the index that needs it.
    }
  }

  private String getNormalizedName(String name) {
    if (normalizedNames.size() > MAX_CACHED_NAME_COUNT) {
      normalizedNames.clear();
    }
    return normalizedNames.computeIfAbsent(name, IndexedPointer::normalizeName);
  }

  private void checkValue(JsonParser parser, Scope scope, Member parent) throws IOException {
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        checkValue(parser, scope, parent);
      }
    } else if (parser.hasToken(JsonToken.START_OBJECT)) {
      while (parser.nextValue() != JsonToken.END_OBJECT) {
        String name = parser.currentName();
        String normalizedName = getNormalizedName(name);
        Member member = parent.children().get(normalizedName);
        if (scope.hasHiddenIndex()
            && queryCache.add(new NameQuery(parent.names(), normalizedName))) {
          pendingNames.addAll(parent.names());
          pendingNames.add(normalizedName);
          parser.skipChildren();
        } else if (member == null || pendingNames.contains(normalizedName)) {
          parser.skipChildren();
        } else if (member.spellings().contains(name)) {
          checkValue(parser, scope, member);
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
}
