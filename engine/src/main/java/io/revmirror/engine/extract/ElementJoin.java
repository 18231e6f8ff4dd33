package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Builds the index keys of a row in which several fields lead through the same array. Their values
 * are combined only within one element, so {@code [{"user":"ann","role":"admin"},
 * {"user":"eve","role":"guest"}]} has no entry (eve, admin).
 *
 * <p>A <em>tuple</em> holds the encoded value of each field, or null, and has at least one value. A
 * row without any tuple, an <em>empty join</em>, has one entry in which every JSON field is null.
 */
final class ElementJoin {
  /** More entries than this exceed the default commit limit. */
  private static final int MAX_TUPLE_COUNT = 1 << 17;

  /** The tuples that combine one value of each field. A field without values is null. */
  private record TupleProduct(List<List<byte[]>> valuesByField, long tupleCount) {
    /** Combines this product with one of disjoint fields. */
    TupleProduct multiplyBy(TupleProduct other) {
      List<List<byte[]>> combined = new ArrayList<>(valuesByField);
      for (int fieldIndex = 0; fieldIndex < combined.size(); fieldIndex++) {
        if (combined.get(fieldIndex).isEmpty()) {
          combined.set(fieldIndex, other.valuesByField.get(fieldIndex));
        }
      }
      return new TupleProduct(combined, tupleCount * other.tupleCount);
    }
  }

  private final IndexSpec spec;
  private final StoredRow row;
  private final ProductListener listener;

  ElementJoin(IndexSpec spec, StoredRow row, ProductListener listener) {
    this.spec = spec;
    this.row = row;
    this.listener = listener;
  }

  /** Returns the sorted, distinct keys. {@code valuesByField} supplies the key segments. */
  IndexKeyList buildKeys(
      JsonValue root, List<FieldPath> paths, List<List<byte[]>> valuesByField, IndexRules rules) {
    List<TupleProduct> tuples = joinFields(root, paths);
    if (tuples.isEmpty() && rules == IndexRules.CURRENT) {
      tuples = List.of(new TupleProduct(createNullFields(), 1));
    }
    List<KeyProduct> keyProducts = new ArrayList<>(tuples.size());
    long memberBytes = 0;
    for (TupleProduct product : tuples) {
      List<List<byte[]>> fields = product.valuesByField();
      for (int fieldIndex = 0; fieldIndex < fields.size(); fieldIndex++) {
        if (spec.fields().get(fieldIndex) instanceof IndexField.KeySegment) {
          fields.set(fieldIndex, valuesByField.get(fieldIndex));
        }
      }
      if (!fields.getFirst().isEmpty()) {
        KeyProduct keyProduct = KeyProduct.fromFields(spec, fields);
        memberBytes += keyProduct.computeSize(row.key().length).byteCount();
        KeyProduct.checkMemberBytes(memberBytes);
        keyProducts.add(keyProduct);
      }
    }
    return new IndexKeyList(keyProducts, row.key().length, listener);
  }

  private List<TupleProduct> joinFields(JsonValue value, List<FieldPath> paths) {
    List<TupleProduct> tuples = List.of();
    List<FieldPath> traversingPaths = new ArrayList<>();
    Map<String, List<FieldPath>> pathsBySegment = new TreeMap<>();
    for (FieldPath path : paths) {
      JsonPointer remaining = path.remaining();
      if (remaining.matches() || paths.size() == 1) {
        tuples = multiplyTuples(tuples, readTuples(value, path));
      } else if (value.isTraversedBy(remaining)) {
        traversingPaths.add(path);
      } else {
        pathsBySegment
            .computeIfAbsent(remaining.getMatchingProperty(), _ -> new ArrayList<>())
            .add(path);
      }
    }
    for (List<FieldPath> group : pathsBySegment.values()) {
      JsonValue child = value.getChild(group.getFirst().remaining());
      if (child.token != JsonToken.VALUE_NULL) {
        List<FieldPath> childPaths = group.stream().map(FieldPath::skipSegment).toList();
        tuples = multiplyTuples(tuples, joinFields(child, childPaths));
      }
    }
    return traversingPaths.isEmpty()
        ? tuples
        : multiplyTuples(tuples, joinElements(value, traversingPaths));
  }

  private List<TupleProduct> joinElements(JsonValue array, List<FieldPath> paths) {
    List<TupleProduct> tuples = new ArrayList<>();
    long tupleCount = 0;
    for (JsonValue element : array.children) {
      if (!element.children.isEmpty()) {
        List<TupleProduct> elementTuples = joinFields(element, paths);
        tupleCount += countTuples(elementTuples);
        checkTupleCount(tupleCount);
        tuples.addAll(elementTuples);
      }
    }
    return tuples;
  }

  private List<TupleProduct> readTuples(JsonValue value, FieldPath path) {
    List<byte[]> encodings = path.readValues(row.value(), value, IndexRules.CURRENT);
    if (encodings.isEmpty()) {
      return List.of();
    }
    List<List<byte[]>> fields = createNullFields();
    fields.set(path.fieldIndex(), encodings);
    return List.of(new TupleProduct(fields, encodings.size()));
  }

  /** Combines tuples of disjoint fields. An empty list leaves its fields null. */
  private List<TupleProduct> multiplyTuples(List<TupleProduct> left, List<TupleProduct> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    long tupleCount = countTuples(left) * countTuples(right);
    checkTupleCount(tupleCount);
    listener.onProduct(tupleCount, 0);
    List<TupleProduct> products = new ArrayList<>(left.size() * right.size());
    for (TupleProduct leftProduct : left) {
      for (TupleProduct rightProduct : right) {
        products.add(leftProduct.multiplyBy(rightProduct));
      }
    }
    return products;
  }

  private List<List<byte[]>> createNullFields() {
    return new ArrayList<>(Collections.nCopies(spec.fields().size(), List.of()));
  }

  private static long countTuples(List<TupleProduct> products) {
    long tupleCount = 0;
    for (TupleProduct product : products) {
      tupleCount += product.tupleCount();
    }
    return tupleCount;
  }

  private static void checkTupleCount(long tupleCount) {
    if (tupleCount > MAX_TUPLE_COUNT) {
      throw new InvalidValueException(
          "its index entries exceed " + MAX_TUPLE_COUNT + " combinations of array elements");
    }
  }
}
