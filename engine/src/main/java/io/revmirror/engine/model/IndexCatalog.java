package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The indexes and prefix entries that exist at one revision.
 *
 * @param definitions in ascending order of id
 * @param nextIndexId greater than the id of every index that ever existed
 */
public record IndexCatalog(
    List<IndexDefinition> definitions, int nextIndexId, PrefixCatalog prefixes) {
  public static final IndexCatalog EMPTY = new IndexCatalog(List.of(), 1);

  public IndexCatalog {
    definitions = List.copyOf(definitions);
  }

  public IndexCatalog(List<IndexDefinition> definitions, int nextIndexId) {
    this(definitions, nextIndexId, PrefixCatalog.EMPTY);
  }

  public static IndexCatalog readFrom(ByteReader reader) {
    return new IndexCatalog(
        reader.readList(Limits.MAX_INDEX_COUNT, IndexDefinition::readFrom), reader.readVarInt());
  }

  /** Writes the indexes, without {@code prefixes}. */
  public void writeTo(ByteWriter writer) {
    writer.writeList(definitions, IndexDefinition::writeTo).writeVarInt(nextIndexId);
  }

  /** Reads the result of {@link #writeTreesTo}. */
  public static IndexCatalog readTreesFrom(ByteReader reader) {
    List<IndexDefinition> trees =
        reader.readList(2 * Limits.MAX_INDEX_COUNT + 1, IndexDefinition::readFrom);
    return new IndexCatalog(
        trees.stream().filter(tree -> !IndexTrees.isNullTreeId(tree.id())).toList(),
        reader.readVarInt(),
        !trees.isEmpty() && PrefixCatalog.isCarrier(trees.getLast())
            ? new PrefixCatalog(PrefixCatalog.decodeCarrier(trees.getLast()))
            : PrefixCatalog.EMPTY);
  }

  /** Writes the catalog of a snapshot, in which each null tree has a definition too. */
  public void writeTreesTo(ByteWriter writer) {
    List<IndexDefinition> trees = new ArrayList<>(IndexTrees.describeTrees(this));
    if (!prefixes.entries().isEmpty()) {
      trees.add(PrefixCatalog.encodeCarrier(prefixes.entries()));
    }
    new IndexCatalog(trees, nextIndexId).writeTo(writer);
  }

  /** Returns the index that {@code id}, which may be any of {@link IndexTrees}, refers to. */
  public @Nullable IndexDefinition findById(int id) {
    int indexId = IndexTrees.getIndexId(id);
    for (IndexDefinition definition : definitions) {
      if (definition.id() == indexId) {
        return definition;
      }
    }
    return null;
  }

  public @Nullable IndexDefinition findByName(String name) {
    for (IndexDefinition definition : definitions) {
      if (definition.spec().name().equals(name)) {
        return definition;
      }
    }
    return null;
  }

  /** Returns a catalog in which {@code definition} is added, or replaces the one with its id. */
  public IndexCatalog withIndex(IndexDefinition definition) {
    if (IndexTrees.isNullTreeId(definition.id())) {
      return this; // The definition of its index implies a null tree.
    }
    List<IndexDefinition> updated = new ArrayList<>(definitions);
    int index = 0;
    while (index < updated.size() && updated.get(index).id() < definition.id()) {
      index++;
    }
    if (index < updated.size() && updated.get(index).id() == definition.id()) {
      updated.set(index, definition);
    } else {
      updated.add(index, definition);
    }
    return new IndexCatalog(updated, Math.max(nextIndexId, definition.id() + 1), prefixes);
  }

  /** Returns whether 0.5.0 would lose a part of this catalog by decoding and encoding it. */
  public boolean exceedsFormatOf050() {
    return !prefixes.entries().isEmpty()
        || definitions.stream().anyMatch(definition -> definition.spec().expiring());
  }

  public IndexCatalog withoutIndex(int indexId) {
    return new IndexCatalog(
        definitions.stream().filter(definition -> definition.id() != indexId).toList(),
        nextIndexId,
        prefixes);
  }

  /** See {@link PrefixCatalog#withEntry}. */
  public IndexCatalog withPrefixEntry(PrefixEntry entry) {
    return new IndexCatalog(definitions, nextIndexId, prefixes.withEntry(entry));
  }
}
