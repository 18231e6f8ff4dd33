package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The encoding of a value in a wide {@link MemberScope}, with its unwritten members marked. */
final class MemberTree {
  /**
   * A member that the mapper only reads, or a part of one. Instances are compared by identity.
   * {@code name} is relative to {@code owner}, the innermost object that the mapper writes.
   */
  static final class Member {
    final @Nullable Object owner;
    final String pointer;
    final String name;

    /** For a container whose parts are separate members, only its names or size. */
    final Object value;

    /** The object that directly contains the member. */
    private final @Nullable Object parent;

    private Member(
        @Nullable Object owner,
        @Nullable Object parent,
        String pointer,
        String name,
        Object value) {
      this.owner = owner;
      this.pointer = pointer;
      this.name = name;
      this.value = value;
      this.parent = parent;
    }

    /** Returns whether the member belongs to a class that has no field of its name. */
    boolean mayBeComputed() {
      return parent != null
          && ClassCatalog.isApplicationClass(parent.getClass())
          && Stream.<Class<?>>iterate(parent.getClass(), Objects::nonNull, Class::getSuperclass)
              .flatMap(type -> Stream.of(type.getDeclaredFields()))
              .map(Field::getName)
              .noneMatch(fieldName -> name.endsWith("/" + fieldName));
    }
  }

  /**
   * The value of a member in another tree.
   *
   * @param count how many of the indistinguishable elements of a set have it; otherwise 1
   */
  record Match(Object value, int count) {}

  private final JsonTree tree;
  private final boolean isSet;
  private final @Nullable Member member;

  /** By member name or array index. */
  private final Map<String, MemberTree> children = new LinkedHashMap<>();

  private MemberTree(
      JsonTree tree,
      JsonTree written,
      String pointer,
      String ownerPointer,
      Map<String, Object> sources) {
    this.tree = tree;
    this.isSet = sources.get(pointer) instanceof Set;
    boolean isWritten = pointer.isEmpty() || !written.equals(Scalar.ABSENT);
    Map<String, JsonTree> writtenChildren = getChildren(written);
    getChildren(tree)
        .forEach(
            (name, child) ->
                children.put(
                    name,
                    new MemberTree(
                        child,
                        writtenChildren.getOrDefault(name, Scalar.ABSENT),
                        ValueEncoder.appendName(pointer, name),
                        isWritten ? pointer : ownerPointer,
                        sources)));
    this.member =
        isWritten
            ? null
            : new Member(
                sources.get(ownerPointer),
                sources.get(pointer.substring(0, pointer.lastIndexOf('/'))),
                pointer,
                pointer.substring(ownerPointer.length()),
                isAtomic() ? toCompleteKey() : toKey(_ -> Scalar.NULL));
  }

  /** The result has no members if the mapper cannot write {@code value} in {@code scope}. */
  static MemberTree encodeValue(JsonBinding<?> binding, @Nullable Object value, MemberScope scope) {
    if (value == null) {
      return createEmpty();
    }
    try {
      Map<String, Object> sources = new HashMap<>();
      byte[] wide = binding.writeValue(value, scope, sources::put);
      byte[] written = binding.writeValue(value, MemberScope.UNFILTERED);
      return Arrays.equals(wide, written)
          ? createEmpty()
          : new MemberTree(JsonText.parseTree(wide), JsonText.parseTree(written), "", "", sources);
    } catch (IOException | RuntimeException _) {
      return createEmpty();
    }
  }

  List<Member> listMembers() {
    List<Member> members = new ArrayList<>();
    collectMembers(members);
    return members;
  }

  /** Returns the value that {@code other} has for each member of this tree, if it has one. */
  Map<Member, Match> matchValues(MemberTree other) {
    Map<Member, Match> values = new HashMap<>();
    collectValues(other, values);
    return values;
  }

  private static MemberTree createEmpty() {
    return new MemberTree(Scalar.NULL, Scalar.NULL, "", "", Map.of());
  }

  private static Map<String, JsonTree> getChildren(JsonTree tree) {
    Map<String, JsonTree> children = new LinkedHashMap<>(tree.members());
    tree.elements().forEach(element -> children.put(Integer.toString(children.size()), element));
    return children;
  }

  /** Returns whether this is compared as one value: a set, or an array of scalars like a date. */
  private boolean isAtomic() {
    return isSet || (tree instanceof ArrayTree && !tree.containsObject());
  }

  private void collectMembers(List<Member> members) {
    if (member != null) {
      members.add(member);
    }
    if (member == null || !isAtomic()) {
      children.values().forEach(child -> child.collectMembers(members));
    }
  }

  private void collectValues(MemberTree other, Map<Member, Match> values) {
    if (member != null && other.member != null) {
      values.put(member, new Match(other.member.value, 1));
    }
    if (member == null && tree instanceof ArrayTree) {
      collectElementValues(other, values);
      return;
    }
    children.forEach(
        (name, child) -> {
          MemberTree otherChild = other.children.get(name);
          if (otherChild != null) {
            child.collectValues(otherChild, values);
          }
        });
  }

  /** A class may reorder or convert elements, so they are paired by successively weaker keys. */
  private void collectElementValues(MemberTree other, Map<Member, Match> values) {
    List<Function<MemberTree, Object>> keyFunctions =
        List.of(
            MemberTree::toWrittenKey,
            element -> element.listMembers().stream().map(unwritten -> unwritten.value).toList(),
            _ -> Scalar.NULL);
    List<MemberTree> unmatched = List.copyOf(children.values());
    Set<MemberTree> candidates = new LinkedHashSet<>(other.children.values());
    for (Function<MemberTree, Object> toKey : keyFunctions) {
      Map<Object, Deque<MemberTree>> candidatesByKey =
          candidates.stream()
              .collect(Collectors.groupingBy(toKey, Collectors.toCollection(ArrayDeque::new)));
      List<MemberTree> remaining = new ArrayList<>();
      for (MemberTree element : unmatched) {
        Deque<MemberTree> matches = candidatesByKey.get(toKey.apply(element));
        MemberTree match = matches == null ? null : matches.poll();
        if (match == null) {
          remaining.add(element);
        } else {
          candidates.remove(match);
          element.collectValues(match, values);
        }
      }
      unmatched = remaining;
    }
    if (isSet || other.isSet) {
      // Set elements with equal written members were paired arbitrarily.
      for (List<MemberTree> elements :
          children.values().stream()
              .collect(Collectors.groupingBy(MemberTree::toWrittenKey))
              .values()) {
        if (elements.size() > 1) {
          elements.stream()
              .flatMap(element -> element.listMembers().stream())
              .collect(Collectors.groupingBy(unwritten -> unwritten.name))
              .values()
              .forEach(members -> permuteValues(members, values));
        }
      }
    }
  }

  /** Permutes the {@code values} of {@code members} so that as many as possible get their own. */
  private static void permuteValues(List<Member> members, Map<Member, Match> values) {
    Map<Object, Integer> counts =
        members.stream()
            .map(values::remove)
            .filter(Objects::nonNull)
            .collect(Collectors.toMap(Match::value, _ -> 1, Integer::sum));
    Map<Object, Deque<Match>> matchesByValue = new HashMap<>();
    counts.forEach(
        (value, count) ->
            matchesByValue.put(
                value, new ArrayDeque<>(Collections.nCopies(count, new Match(value, count)))));
    Deque<Member> unmatched = new ArrayDeque<>();
    for (Member member : members) {
      Deque<Match> matches = matchesByValue.get(member.value);
      if (matches == null || matches.isEmpty()) {
        unmatched.add(member);
      } else {
        values.put(member, matches.remove());
      }
    }
    matchesByValue.values().stream()
        .flatMap(Deque::stream)
        .forEach(match -> values.put(unmatched.remove(), match));
  }

  private Object toCompleteKey() {
    return toKey(MemberTree::toCompleteKey);
  }

  private Object toWrittenKey() {
    return member == null ? toKey(MemberTree::toWrittenKey) : Scalar.ABSENT;
  }

  /** Returns an object whose equality is that of the children's keys, unordered for a set. */
  private Object toKey(Function<MemberTree, Object> toChildKey) {
    if (children.isEmpty()) {
      return tree;
    }
    if (tree instanceof ObjectTree) {
      return children.entrySet().stream()
          .collect(
              Collectors.toMap(Map.Entry::getKey, entry -> toChildKey.apply(entry.getValue())));
    }
    Stream<Object> keys = children.values().stream().map(toChildKey);
    return isSet
        ? keys.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        : keys.toList();
  }
}
