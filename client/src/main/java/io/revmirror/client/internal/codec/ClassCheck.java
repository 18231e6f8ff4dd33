package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.MemberAccess.ReadMember;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.MapType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.Member;
import io.revmirror.client.internal.codec.decoder.TypeDescription.ScalarType;
import io.revmirror.client.internal.codec.decoder.TypeDescription.WrapperType;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the shape of a value class, and of every class that the mapper decodes below it,
 * whether a table may read, write and query. Thread-safe. See journal/typed-round-trip.md.
 */
final class ClassCheck {
  /** One type in the graph of decoded types, which may have cycles. */
  private static final class TypeNode {
    /** The types that read the same JSON value or its elements: subtypes and content types. */
    final List<TypeNode> alternatives = new ArrayList<>();

    final Map<String, TypeNode> members = new HashMap<>();
    final Map<Property, TypeNode> unwrappedMembers = new HashMap<>();
    @Nullable TypeNode mapValue;
    Set<String> unstoredNames = Set.of();
  }

  private record Visit(TypeNode node, List<String> path) {}

  private final ClassCatalog catalog;

  /** By type name, because a recursive type of Jackson does not equal itself. */
  private final Map<String, TypeNode> nodes = new HashMap<>();

  private final TypeNode root;
  private final Map<String, Boolean> isUnstoredByPointer = new ConcurrentHashMap<>();
  private @Nullable String writeProblem;
  private boolean hasUnstoredMember;

  /** Throws {@code IllegalArgumentException} if no table can read {@code type} correctly. */
  ClassCheck(Class<?> type, ClassCatalog catalog) {
    this.catalog = catalog;
    this.root = visitType(type);
  }

  void checkWritable() throws IOException {
    if (writeProblem != null) {
      throw new IOException(writeProblem);
    }
  }

  boolean hasUnstoredMember() {
    return hasUnstoredMember;
  }

  /** Returns whether {@code pointer} leads through a member that is only read or only written. */
  boolean isUnstored(String pointer) {
    return isUnstoredByPointer.computeIfAbsent(
        pointer, _ -> isUnstored(root, IndexedPaths.splitPointer(pointer), new HashSet<>()));
  }

  private static boolean isUnstored(@Nullable TypeNode node, List<String> path, Set<Visit> visits) {
    if (node == null || path.isEmpty() || !visits.add(new Visit(node, path))) {
      return false;
    }
    String name = path.getFirst();
    List<String> remainingPath = path.subList(1, path.size());
    for (Map.Entry<Property, TypeNode> member : node.unwrappedMembers.entrySet()) {
      String innerName = member.getKey().findUnwrappedName(name);
      if (innerName != null) {
        List<String> innerPath = new ArrayList<>(path);
        innerPath.set(0, innerName);
        if (isUnstored(member.getValue(), innerPath, visits)) {
          return true;
        }
      }
    }
    boolean isArrayIndex = name.chars().allMatch(Character::isDigit);
    return node.unstoredNames.contains(name)
        || isUnstored(node.members.get(name), remainingPath, visits)
        || isUnstored(node.mapValue, remainingPath, visits)
        || (isArrayIndex && isUnstored(node, remainingPath, visits))
        || node.alternatives.stream().anyMatch(other -> isUnstored(other, path, visits));
  }

  private TypeNode visitType(Type type) {
    TypeNode node = nodes.get(type.getTypeName());
    if (node != null) {
      return node;
    }
    node = new TypeNode();
    nodes.put(type.getTypeName(), node);
    switch (catalog.describeType(type)) {
      case ScalarType _ -> {}
      case WrapperType(Type content, _) -> node.alternatives.add(visitType(content));
      case MapType map -> node.mapValue = visitType(map.valueType());
      case BeanType bean -> visitBean(bean, node);
    }
    return node;
  }

  private void visitBean(BeanType bean, TypeNode node) {
    Class<?> type = bean.rawClass();
    ClassLayout layout = catalog.getLayout(type);
    catalog.checkReadable(type);
    writeProblem = writeProblem != null ? writeProblem : layout.findWriteProblem();
    node.unstoredNames = layout.unstoredNames;
    hasUnstoredMember |= !layout.unstoredNames.isEmpty();
    for (Class<?> subtype : bean.subtypes().values()) {
      if (subtype != type) {
        node.alternatives.add(visitType(subtype));
      }
    }
    if (layout.decodedClass != type) {
      node.alternatives.add(visitType(layout.decodedClass));
    }
    if (type.isSealed()) {
      List.of(type.getPermittedSubclasses())
          .forEach(subtype -> node.alternatives.add(visitType(subtype)));
    }
    for (Member member : bean.members()) {
      if (layout.readNames.contains(member.name())) {
        TypeNode memberNode = new TypeNode();
        if (!member.isCustom()) {
          memberNode.alternatives.add(visitType(member.type()));
          member
              .subtypes()
              .values()
              .forEach(subtype -> memberNode.alternatives.add(visitType(subtype)));
        }
        node.members.put(member.name(), memberNode);
        Property property = catalog.getDescription(type).findProperty(member.name());
        if (property != null && property.toUnwrappedName() != null) {
          node.unwrappedMembers.put(property, memberNode);
        }
      }
    }
    // The members of a builder that the built class does not declare.
    for (ReadMember member : layout.readMembers) {
      if (layout.readNames.contains(member.name()) && !node.members.containsKey(member.name())) {
        node.members.put(member.name(), visitType(member.type()));
      }
    }
  }
}
