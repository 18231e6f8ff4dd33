package io.revmirror.client.internal.revert;

import io.revmirror.engine.model.IndexDefinition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Orders restores so that unique indexes accept them. A restore depends on the one that releases a
 * unique entry that it needs. Restores that depend on each other, as after an exchange of two
 * values, form one group, which must commit atomically.
 *
 * @param independentGroups groups of one restore, which may commit in any order
 * @param dependentGroups the groups that must follow them, in this order
 */
record RestoreOrder(
    List<List<RowRestore>> independentGroups, List<List<RowRestore>> dependentGroups) {
  static RestoreOrder computeOrder(List<RowRestore> restores, List<IndexDefinition> indexes) {
    Map<RowRestore, List<RowRestore>> dependencies = new LinkedHashMap<>();
    for (IndexDefinition index : indexes) {
      if (index.spec().unique()) {
        addDependencies(restores, index, dependencies);
      }
    }
    return new RestoreOrder(
        restores.stream()
            .filter(restore -> !dependencies.containsKey(restore))
            .map(List::of)
            .toList(),
        findComponents(dependencies));
  }

  private static void addDependencies(
      List<RowRestore> restores,
      IndexDefinition index,
      Map<RowRestore, List<RowRestore>> dependencies) {
    EntryFinder finder = new EntryFinder(index);
    Map<ByteBuffer, RowRestore> holdersByEntry = new HashMap<>();
    for (RowRestore restore : restores) {
      finder
          .findUniqueEntries(restore.row.key, restore.expectedValue)
          .forEach(entry -> holdersByEntry.put(entry, restore));
    }
    for (RowRestore restore : restores) {
      for (ByteBuffer entry : finder.findUniqueEntries(restore.row.key, restore.targetValue)) {
        RowRestore holder = holdersByEntry.get(entry);
        if (holder != null && !holder.equals(restore)) {
          dependencies.computeIfAbsent(restore, _ -> new ArrayList<>()).add(holder);
        }
      }
    }
  }

  /** Returns the strongly connected components, dependencies first (Kosaraju's algorithm). */
  private static List<List<RowRestore>> findComponents(
      Map<RowRestore, List<RowRestore>> dependencies) {
    Map<RowRestore, List<RowRestore>> dependents = new HashMap<>();
    dependencies.forEach(
        (restore, holders) ->
            holders.forEach(
                holder -> dependents.computeIfAbsent(holder, _ -> new ArrayList<>()).add(restore)));
    Set<RowRestore> unvisited = new HashSet<>(dependencies.keySet());
    List<RowRestore> postorder = new ArrayList<>();
    dependencies
        .keySet()
        .forEach(restore -> postorder.addAll(traverseGraph(restore, dependents, unvisited)));
    unvisited.addAll(dependencies.keySet());
    List<List<RowRestore>> components = new ArrayList<>();
    for (RowRestore restore : postorder.reversed()) {
      if (unvisited.contains(restore)) {
        components.add(traverseGraph(restore, dependencies, unvisited));
      }
    }
    return components;
  }

  /** Removes what {@code start} reaches from {@code unvisited}, and returns it in postorder. */
  private static List<RowRestore> traverseGraph(
      RowRestore start, Map<RowRestore, List<RowRestore>> edges, Set<RowRestore> unvisited) {
    record Frame(RowRestore restore, Iterator<RowRestore> successors) {}
    List<RowRestore> postorder = new ArrayList<>();
    Deque<Frame> stack = new ArrayDeque<>();
    Consumer<RowRestore> visitor =
        restore -> {
          if (unvisited.remove(restore)) {
            stack.push(new Frame(restore, edges.getOrDefault(restore, List.of()).iterator()));
          }
        };
    visitor.accept(start);
    while (!stack.isEmpty()) {
      Iterator<RowRestore> successors = stack.element().successors();
      if (successors.hasNext()) {
        visitor.accept(successors.next());
      } else {
        postorder.add(stack.pop().restore());
      }
    }
    return postorder;
  }
}
