package io.revmirror.client.internal.codec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields in which the application's value differs from the decodings of both the previous
 * and the merged row, although these two agree. That excludes fields that vary between decodings,
 * or are derived from a member that the put writes.
 */
final class FieldComparison {
  /** Both decodings have {@code count} values of {@code key} at {@code path}. */
  record Change(FieldPath path, Object key, long count) {}

  /** A chain of {@link ObjectFields#groupChildren} selectors, starting at a JSON Pointer. */
  static final class FieldPath {
    private final @Nullable FieldPath parent;
    private final Object selector;

    private FieldPath(@Nullable FieldPath parent, Object selector) {
      this.parent = parent;
      this.selector = selector;
    }

    String getOwnerPointer() {
      FieldPath root = this;
      while (root.parent != null) {
        root = root.parent;
      }
      return (String) root.selector;
    }
  }

  /** Looks up changes in one more decoding. */
  static final class Observation {
    private final WrittenObjects objects;
    private final IdentityHashMap<FieldPath, Map<Object, List<@Nullable Object>>> childrenByPath =
        new IdentityHashMap<>();
    private final IdentityHashMap<FieldPath, Map<Object, Long>> keysByPath =
        new IdentityHashMap<>();

    Observation(WrittenObjects objects) {
      this.objects = objects;
    }

    /** Returns whether {@code sentinel} has displaced the value that {@code change} alters. */
    boolean hasSentinel(Change change, String sentinel) {
      Map<Object, Long> keys =
          keysByPath.computeIfAbsent(change.path(), path -> countKeys(getValues(path)));
      return keys.getOrDefault(change.key(), 0L) < change.count()
          && keys.keySet().stream()
              .anyMatch(
                  key -> UnwrittenMember.containsSentinel(ObjectFields.getText(key), sentinel));
    }

    private List<@Nullable Object> getValues(FieldPath path) {
      Deque<FieldPath> ancestors = new ArrayDeque<>();
      for (FieldPath ancestor = path; ancestor != null; ancestor = ancestor.parent) {
        ancestors.push(ancestor);
      }
      FieldPath parent = ancestors.pop();
      List<@Nullable Object> values = objects.getObjects(parent.getOwnerPointer());
      for (FieldPath child : ancestors) {
        List<@Nullable Object> parents = values;
        values =
            selectValues(
                childrenByPath.computeIfAbsent(parent, _ -> ObjectFields.groupChildren(parents)),
                child.selector);
        parent = child;
      }
      return values;
    }
  }

  private record PendingField(
      FieldPath path,
      List<@Nullable Object> previous,
      List<@Nullable Object> merged,
      List<@Nullable Object> updated) {}

  private final WrittenObjects merged;

  private final Deque<PendingField> pendingFields = new ArrayDeque<>();
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Change> changes = new ArrayList<>();

  private FieldComparison(WrittenObjects merged) {
    this.merged = merged;
  }

  static List<Change> findChanges(
      WrittenObjects previous, WrittenObjects merged, WrittenObjects updated) {
    FieldComparison comparison = new FieldComparison(merged);
    for (String pointer : merged.getPointers()) {
      comparison.pendingFields.add(
          new PendingField(
              new FieldPath(null, pointer),
              previous.getObjects(pointer),
              merged.getObjects(pointer),
              updated.getObjects(pointer)));
    }
    while (!comparison.pendingFields.isEmpty()) {
      comparison.compareField(comparison.pendingFields.remove());
    }
    return comparison.changes;
  }

  private void compareField(PendingField field) {
    FieldPath path = field.path();
    Set<@Nullable Object> previousInstances =
        Collections.newSetFromMap(new IdentityHashMap<>(field.previous().size()));
    previousInstances.addAll(field.previous());
    List<Object> parents = new ArrayList<>();
    for (Object value : field.merged()) {
      // An instance that both decodings refer to, such as a service, holds no data of the row.
      // A written object is compared under its own pointer.
      if (value != null
          && ObjectFields.isComposite(value)
          && !previousInstances.contains(value)
          && (path.parent == null || merged.findPointers(value).isEmpty())
          && visited.add(value)) {
        parents.add(value);
      }
    }
    Map<Object, Long> previousKeys = countKeys(field.previous());
    Map<Object, Long> updatedKeys = countKeys(field.updated());
    countKeys(field.merged())
        .forEach(
            (key, mergedCount) -> {
              long count = Math.min(mergedCount, previousKeys.getOrDefault(key, 0L));
              if (updatedKeys.getOrDefault(key, 0L) < count) {
                changes.add(new Change(path, key, count));
              }
            });
    if (!parents.isEmpty()) {
      enqueueChildren(field, parents);
    }
  }

  /**
   * Follows only the selectors of the merged value, since the updated one may refer to anything.
   */
  private void enqueueChildren(PendingField field, List<Object> mergedParents) {
    var previousChildren = ObjectFields.groupChildren(field.previous());
    var updatedChildren = ObjectFields.groupChildren(field.updated());
    ObjectFields.groupChildren(mergedParents)
        .forEach(
            (selector, children) ->
                pendingFields.add(
                    new PendingField(
                        new FieldPath(field.path(), selector),
                        selectValues(previousChildren, selector),
                        children,
                        selectValues(updatedChildren, selector))));
  }

  private static Map<Object, Long> countKeys(List<@Nullable Object> values) {
    return MemberTree.countValues(values.stream().map(ObjectFields::toShallowKey));
  }

  private static List<@Nullable Object> selectValues(
      Map<Object, List<@Nullable Object>> children, Object selector) {
    return children.getOrDefault(selector, new ArrayList<>());
  }
}
