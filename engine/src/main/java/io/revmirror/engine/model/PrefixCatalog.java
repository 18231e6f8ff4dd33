package io.revmirror.engine.model;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keyspaces and schemas that exist at one revision. It is a part of the {@link IndexCatalog},
 * so every view, snapshot and backup has it.
 *
 * <p>Batches and manifests store entries in a <em>carrier</em>: an index definition with the id of
 * the null tree of index 0, which 0.5.0 decodes and ignores. See journal/prefix-catalog.md.
 *
 * @param entries in ascending order of kind, and then of prefix
 */
public record PrefixCatalog(List<PrefixEntry> entries) {
  public static final PrefixCatalog EMPTY = new PrefixCatalog(List.of());

  /** The most prefix and payload bytes of all entries. A manifest must fit into one frame. */
  public static final int MAX_BYTES = 8 << 20;

  private static final int CARRIER_ID = IndexTrees.getNullTreeId(Keys.ROW_SPACE);
  private static final IndexSpec CARRIER_SPEC =
      IndexSpec.of("revmirror.prefixes", "", new IndexField.KeySegment(0, FieldType.STRING));

  public PrefixCatalog {
    entries = List.copyOf(entries);
  }

  public static boolean isCarrier(IndexDefinition definition) {
    return definition.id() == CARRIER_ID;
  }

  public static IndexDefinition encodeCarrier(List<PrefixEntry> entries) {
    byte[] bytes = new ByteWriter().writeList(entries, PrefixEntry::writeTo).toByteArray();
    return new IndexDefinition(
        CARRIER_ID, CARRIER_SPEC, IndexState.BUILDING, bytes, "", IndexUpgrade.PENDING);
  }

  /** Inverts {@link #encodeCarrier}. A carrier has at least one entry. */
  public static List<PrefixEntry> decodeCarrier(IndexDefinition carrier) {
    ByteReader reader = new ByteReader(carrier.backfillCursor());
    List<PrefixEntry> entries = reader.readList(PrefixEntry::readFrom);
    reader.requireEnd();
    if (entries.isEmpty()) {
      throw new MalformedDataException("the carrier of the prefix catalog has no entry");
    }
    return entries;
  }

  /** Returns the entry with exactly {@code kind} and {@code prefix}. */
  public @Nullable PrefixEntry findEntry(PrefixEntry.Kind kind, byte[] prefix) {
    int index = searchEntry(PrefixEntry.ofDropped(kind, prefix));
    return index < 0 ? null : entries.get(index);
  }

  /** Returns the entries of {@code kind}, in ascending order of prefix. */
  public List<PrefixEntry> listEntries(PrefixEntry.Kind kind) {
    return entries.stream().filter(entry -> entry.kind() == kind).toList();
  }

  /** Returns the prefixes of the keyspaces. Each call sorts them. */
  public Scope getKeyspaces() {
    return Scope.of(
        listEntries(PrefixEntry.Kind.KEYSPACE).stream().map(PrefixEntry::prefix).toList());
  }

  /** Returns the size that {@link #MAX_BYTES} limits. */
  public long countBytes() {
    return entries.stream()
        .mapToLong(entry -> entry.prefix().length + entry.payload().length)
        .sum();
  }

  /** Returns a catalog in which {@code entry} is added or replaced, or removed if it is dropped. */
  public PrefixCatalog withEntry(PrefixEntry entry) {
    List<PrefixEntry> updated = new ArrayList<>(entries);
    int index = searchEntry(entry);
    if (index >= 0) {
      updated.remove(index);
    }
    if (entry.status() != PrefixEntry.Status.DROPPED) {
      updated.add(index >= 0 ? index : -index - 1, entry);
    }
    return new PrefixCatalog(updated);
  }

  private int searchEntry(PrefixEntry entry) {
    return Collections.binarySearch(entries, entry, PrefixEntry.ORDER);
  }
}
