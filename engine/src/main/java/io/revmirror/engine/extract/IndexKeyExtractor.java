package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonPointer;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.IndexUpgrade.Phase;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.NullEncoding;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes the keys of the entries of one index that a row belongs to, sorted and distinct. Rows
 * must be under the index's prefix and come from a {@link RowParser} that includes the index.
 * Thread-safe.
 */
public final class IndexKeyExtractor {
  /** Keeps a repaired row small enough for one commit of the default size to delete it. */
  private static final int MAX_REPAIRED_BYTES = Limits.DEFAULT_MAX_COMMIT_BYTES / 2;

  private final IndexDefinition index;
  private final IndexSpec spec;
  private final List<FieldPath> paths;

  public IndexKeyExtractor(IndexDefinition index) {
    this(index, new ArrayList<>());
    for (int fieldIndex = 0; fieldIndex < spec.fields().size(); fieldIndex++) {
      if (spec.fields().get(fieldIndex) instanceof IndexField.Json field) {
        paths.add(new FieldPath(fieldIndex, field, JsonPointer.compile(field.pointer())));
      }
    }
  }

  private IndexKeyExtractor(IndexDefinition index, List<FieldPath> paths) {
    this.index = index;
    this.spec = index.spec();
    this.paths = paths;
  }

  /**
   * Returns the extractor for {@code later}, which has an equal specification. Compiles nothing.
   */
  public IndexKeyExtractor withDefinition(IndexDefinition later) {
    return new IndexKeyExtractor(later, paths);
  }

  List<FieldPath> getPaths() {
    return paths;
  }

  public IndexDefinition getIndex() {
    return index;
  }

  /**
   * Returns the keys of a row that is being written or backfilled.
   *
   * @throws InvalidValueException if the index cannot interpret the row
   */
  public IndexKeyList extractNewKeys(ParsedRow row) {
    IndexKeyList indexKeys = extractWrittenKeys(row);
    if (spec.expiring() && !paths.isEmpty()) {
      try {
        paths.getFirst().requireExpiryTime(row.getRow().value(), row.getRoot());
      } catch (InvalidValueException e) {
        throw createFailure(row, e);
      }
    }
    return indexKeys;
  }

  private IndexKeyList extractWrittenKeys(ParsedRow row) {
    boolean isLegacy = index.upgrade().phase() == Phase.PENDING;
    return extractKeys(row, isLegacy ? IndexRules.LEGACY : selectRules(row));
  }

  /** Returns the keys under which the index holds a stored row. */
  public IndexKeyList extractStoredKeys(ParsedRow row) {
    IndexUpgrade upgrade = index.upgrade();
    if (upgrade.phase() == Phase.PENDING || row.getRow().modRevision() > upgrade.startRevision()) {
      try {
        return extractWrittenKeys(row);
      } catch (InvalidValueException e) {
        // The key of an empty join that an earlier version accepted may be too long.
        return extractKeys(row, IndexRules.V0_4_0);
      }
    }
    if (upgrade.phase() == Phase.REPAIRING && !index.isBelowCursor(row.getRow().key())) {
      return extractKeys(row, IndexRules.LEGACY);
    }
    try {
      return extractRepairedKeys(row);
    } catch (InvalidValueException e) {
      return extractKeys(row, IndexRules.LEGACY);
    }
  }

  /**
   * Returns the keys of a stored row once the upgrade has passed it.
   *
   * @throws InvalidValueException if the row violates the index, and so keeps its legacy entries
   */
  public IndexKeyList extractRepairedKeys(ParsedRow row) {
    IndexKeyList indexKeys = extractKeys(row, selectRules(row));
    long memberBytes = KeyProduct.sumMemberBytes(indexKeys, row.getRow().key().length);
    if (memberBytes > MAX_REPAIRED_BYTES
        && row.getRow().modRevision() <= index.upgrade().startRevision()
        && indexKeys.size() > extractKeys(row, IndexRules.LEGACY).size()) {
      throw createFailure(
          row,
          new InvalidValueException("its index entries exceed " + MAX_REPAIRED_BYTES + " bytes"));
    }
    return indexKeys;
  }

  private IndexRules selectRules(ParsedRow row) {
    return index.omitsEmptyJoin(row.getRow().key()) ? IndexRules.V0_4_0 : IndexRules.CURRENT;
  }

  private IndexKeyList extractKeys(ParsedRow row, IndexRules rules) {
    try {
      if (spec.expiring() && !paths.isEmpty() && paths.getFirst().selectsElements(row.getRoot())) {
        throw new InvalidValueException(
            paths.getFirst().field().pointer()
                + " is in an array, but an expiring index deletes whole rows");
      }
      return combineFields(row, readFields(row, rules), rules);
    } catch (InvalidValueException e) {
      throw createFailure(row, e);
    }
  }

  /** Returns the sorted, distinct, non-null values of each field. */
  private List<List<byte[]>> readFields(ParsedRow parsed, IndexRules rules) {
    StoredRow row = parsed.getRow();
    List<List<byte[]>> valuesByField = new ArrayList<>(spec.fields().size());
    int pathIndex = 0;
    for (IndexField field : spec.fields()) {
      if (field instanceof IndexField.KeySegment segment) {
        byte[] encoding = FieldEncoder.encodeSegment(row.key(), spec.keyPrefix().length, segment);
        valuesByField.add(encoding == null ? List.of() : List.of(encoding));
      } else {
        valuesByField.add(paths.get(pathIndex++).readValues(row.value(), parsed.getRoot(), rules));
      }
    }
    return valuesByField;
  }

  private IndexKeyList combineFields(
      ParsedRow row, List<List<byte[]>> valuesByField, IndexRules rules) {
    if (rules == IndexRules.LEGACY
        || (valuesByField.size() == 1 && valuesByField.getFirst().size() == 1)
        || valuesByField.getFirst().isEmpty()) {
      return KeyProduct.hasEmptyList(valuesByField)
          ? IndexKeyList.createEmpty()
          : multiplyFields(row, valuesByField);
    }
    checkReservedPrefixes(row.getRow().key(), valuesByField);
    if (hasSharedArray(row)) {
      return new ElementJoin(spec, row.getRow(), row.getListener())
          .buildKeys(row.getRoot(), paths, valuesByField, rules);
    }
    return multiplyFields(row, valuesByField);
  }

  private IndexKeyList multiplyFields(ParsedRow row, List<List<byte[]>> valuesByField) {
    boolean hasCombinations =
        valuesByField.size() > 1 && valuesByField.stream().anyMatch(values -> values.size() > 1);
    return new IndexKeyList(
        List.of(KeyProduct.fromFields(spec, valuesByField)),
        row.getRow().key().length,
        hasCombinations ? row.getListener() : ProductListener.NONE);
  }

  private boolean hasSharedArray(ParsedRow row) {
    List<JsonValue> arrays = new ArrayList<>();
    for (FieldPath path : paths) {
      JsonValue array = path.findTraversedArray(row.getRoot());
      if (array != null) {
        if (arrays.contains(array)) {
          return true;
        }
        arrays.add(array);
      }
    }
    return false;
  }

  private void checkReservedPrefixes(byte[] key, List<List<byte[]>> valuesByField) {
    boolean isReserved =
        spec.fields().getLast().type() == FieldType.INTEGER && NullEncoding.hasReservedPrefix(key);
    for (int fieldIndex = 1; fieldIndex < valuesByField.size(); fieldIndex++) {
      List<byte[]> values = valuesByField.get(fieldIndex);
      isReserved |=
          spec.fields().get(fieldIndex).type() == FieldType.STRING
              && !values.isEmpty()
              && NullEncoding.hasReservedPrefix(values.getLast());
    }
    if (isReserved) {
      throw new InvalidValueException(
          "the key or an indexed segment starts with eight 0xFF bytes, which are reserved for null");
    }
  }

  private InvalidValueException createFailure(ParsedRow row, InvalidValueException cause) {
    return new InvalidValueException(
        "index %s cannot interpret key %s: %s"
            .formatted(spec.name(), Keys.toDisplayString(row.getRow().key()), cause.getMessage()),
        cause);
  }
}
