package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.NullEncoding;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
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

  private final IndexSpec spec;
  private final StoredRow row;
  private final ProductListener listener;

  ElementJoin(IndexSpec spec, StoredRow row, ProductListener listener) {
    this.spec = spec;
    this.row = row;
    this.listener = listener;
  }

  /** Returns the sorted, distinct keys. {@code valuesByField} supplies the key segments. */
  List<byte[]> buildKeys(
      JsonValue root, List<FieldPath> paths, List<List<byte[]>> valuesByField, IndexRules rules) {
    List<byte[][]> tuples = joinFields(root, paths);
    if (tuples.isEmpty() && rules == IndexRules.CURRENT) {
      tuples = List.<byte[][]>of(new byte[spec.fields().size()][]);
    }
    List<byte[]> indexKeys = new ArrayList<>();
    long memberBytes = 0;
    for (byte[][] tuple : tuples) {
      for (int fieldIndex = 0; fieldIndex < tuple.length; fieldIndex++) {
        List<byte[]> values = valuesByField.get(fieldIndex);
        if (spec.fields().get(fieldIndex) instanceof IndexField.KeySegment && !values.isEmpty()) {
          tuple[fieldIndex] = values.getFirst();
        }
      }
      if (tuple[0] != null) {
        byte[] indexKey = encodeTuple(tuple);
        memberBytes += indexKey.length + row.key().length;
        KeyProduct.checkMemberBytes(memberBytes, Limits.MAX_COMMIT_BYTES);
        listener.onProduct(1, indexKey.length + row.key().length);
        indexKeys.add(indexKey);
      }
    }
    return KeyProduct.sortDistinct(indexKeys);
  }

  private List<byte[][]> joinFields(JsonValue value, List<FieldPath> paths) {
    List<byte[][]> tuples = List.of();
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

  private List<byte[][]> joinElements(JsonValue array, List<FieldPath> paths) {
    List<byte[][]> tuples = new ArrayList<>();
    for (JsonValue element : array.children) {
      if (!element.children.isEmpty()) {
        tuples.addAll(joinFields(element, paths));
        checkTupleCount(tuples.size());
      }
    }
    return tuples;
  }

  private List<byte[][]> readTuples(JsonValue value, FieldPath path) {
    List<byte[][]> tuples = new ArrayList<>(1);
    for (byte[] encoding : path.readValues(row.value(), value, IndexRules.CURRENT)) {
      byte[][] tuple = new byte[spec.fields().size()][];
      tuple[path.fieldIndex()] = encoding;
      tuples.add(tuple);
    }
    return tuples;
  }

  /** Combines tuples of disjoint fields. An empty list leaves its fields null. */
  private List<byte[][]> multiplyTuples(List<byte[][]> left, List<byte[][]> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    checkTupleCount((long) left.size() * right.size());
    listener.onProduct((long) left.size() * right.size(), 0);
    List<byte[][]> product = new ArrayList<>(left.size() * right.size());
    for (byte[][] leftTuple : left) {
      for (byte[][] rightTuple : right) {
        byte[][] tuple = new byte[leftTuple.length][];
        Arrays.setAll(
            tuple, index -> leftTuple[index] != null ? leftTuple[index] : rightTuple[index]);
        product.add(tuple);
      }
    }
    return product;
  }

  private byte[] encodeTuple(byte[][] tuple) {
    ByteWriter writer = new ByteWriter();
    boolean hasNull = false;
    for (int fieldIndex = 0; fieldIndex < tuple.length; fieldIndex++) {
      byte[] encoding = tuple[fieldIndex];
      hasNull |= encoding == null;
      writer.writeRaw(encoding == null ? NullEncoding.encodeNull(spec, fieldIndex) : encoding);
    }
    return hasNull ? NullEncoding.terminateKey(writer.toByteArray()) : writer.toByteArray();
  }

  private static void checkTupleCount(long tupleCount) {
    if (tupleCount > MAX_TUPLE_COUNT) {
      throw new InvalidValueException(
          "its index entries exceed " + MAX_TUPLE_COUNT + " combinations of array elements");
    }
  }
}
