package io.revmirror.client.internal.codec;

import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.StoredRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Requires that a stored row has each index key that the encoding of its decoded value has. See
 * journal/typed-spellings.md.
 */
final class IndexKeyCheck {
  private final StoredRow stored;
  private final StoredRow encoded;

  IndexKeyCheck(byte[] key, byte[] storedValue, byte[] encodedValue) {
    this.stored = new StoredRow(key, storedValue, 1, 1, 1);
    this.encoded = new StoredRow(key, encodedValue, 1, 1, 1);
  }

  /** Checks each indexed member that is at or below one of {@code paths}. */
  void checkMembers(IndexCatalog catalog, Set<List<String>> paths) throws IOException {
    for (IndexDefinition index : catalog.definitions()) {
      if (index.spec().coversKey(stored.key())) {
        checkIndex(index.spec(), paths);
      }
    }
  }

  /** The other fields that match are included, because fields in one array join by element. */
  private void checkIndex(IndexSpec spec, Set<List<String>> paths) throws IOException {
    List<IndexField.Json> checkedFields = new ArrayList<>();
    List<IndexField> fields = new ArrayList<>();
    for (IndexField field : spec.fields()) {
      if (field instanceof IndexField.Json json) {
        boolean isChecked = paths.stream().anyMatch(path -> IndexedPaths.startsWith(json, path));
        if (isChecked) {
          checkedFields.add(json);
        } else {
          fields.add(json);
        }
      }
    }
    // A field without a decoded value is left out, because the class may not know its member.
    checkedFields.removeIf(field -> extractKeys(spec, List.of(field), encoded).isEmpty());
    if (checkedFields.isEmpty()) {
      return;
    }
    fields.removeIf(
        field ->
            extractKeys(spec, List.of(field), encoded).isEmpty() || !hasKeys(spec, List.of(field)));
    for (IndexField.Json field : checkedFields) {
      fields.add(field);
      if (!hasKeys(spec, fields)) {
        throw new IOException(
            ("member %s is absent, null or spelled differently, so a query of index %s for its"
                    + " decoded value misses the row; correct the row, or declare an optional"
                    + " member with a boxed type and without a default value")
                .formatted(field.pointer(), spec.name()));
      }
    }
  }

  private boolean hasKeys(IndexSpec spec, List<IndexField> fields) {
    return extractKeys(spec, fields, stored).containsAll(extractKeys(spec, fields, encoded));
  }

  /** A value of another type than its field has no keys. */
  private static Set<ByteBuffer> extractKeys(
      IndexSpec index, List<IndexField> fields, StoredRow row) {
    IndexSpec spec = new IndexSpec(index.name(), index.keyPrefix(), fields, /* unique= */ false);
    try {
      return new IndexKeyExtractor(IndexDefinition.ofReady(1, spec))
          .extractNewKeys(new RowParser(List.of(spec)).openNewRow(row)).stream()
              .map(ByteBuffer::wrap)
              .collect(Collectors.toSet());
    } catch (InvalidValueException _) {
      return Set.of();
    }
  }
}
