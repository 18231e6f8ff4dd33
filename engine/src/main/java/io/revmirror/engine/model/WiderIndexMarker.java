package io.revmirror.engine.model;

import java.util.List;

/**
 * What a partial mirror holds of a <em>wider index</em>: one that reads the JSON of a keyspace's
 * rows and of others. A typed read needs to know that it exists. The marker has its id and its key
 * prefix, with which the keyspace's starts, but neither its name, its fields nor its entries. It is
 * a failed index, so nothing maintains or queries it.
 */
public final class WiderIndexMarker {
  private static final String FAILURE = "outside the scope";

  private WiderIndexMarker() {}

  /** Returns whether a mirror that holds only some rows of {@code spec} needs its marker. */
  public static boolean isNeededFor(IndexSpec spec) {
    return spec.fields().stream().anyMatch(IndexField.Json.class::isInstance);
  }

  public static IndexDefinition createMarker(IndexDefinition index) {
    List<IndexField> fields = List.of(IndexField.ofKeySegment(0, FieldType.STRING));
    String name = "revmirror.wider." + index.id();
    return IndexDefinition.ofFailed(
        index.id(), new IndexSpec(name, index.spec().keyPrefix(), fields, false), FAILURE);
  }

  /** Returns whether {@code catalog} has the marker of an index that covers {@code key}. */
  public static boolean coversKey(IndexCatalog catalog, byte[] key) {
    for (IndexDefinition index : catalog.definitions()) {
      if (index.failure().equals(FAILURE) && index.spec().coversKey(key)) {
        return true;
      }
    }
    return false;
  }
}
