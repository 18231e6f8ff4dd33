package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.StoredRow;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Requires that a stored row has each index key that the encoding of its decoded value has. See
 * journal/typed-encodings.md.
 */
final class IndexKeyCheck {
  /** Bounds the quadratic cost of parsing a decimal. */
  private static final int MAX_NUMBER_LENGTH = 64;

  private final QueryValues queryValues;
  private final byte[] key;
  private final byte[] storedValue;
  private final JsonTree encodedTree;

  private IndexKeyCheck(
      QueryValues queryValues, byte[] key, byte[] storedValue, JsonTree encodedTree) {
    this.queryValues = queryValues;
    this.key = key;
    this.storedValue = storedValue;
    this.encodedTree = encodedTree;
  }

  /** Reads {@code indexes}, which costs a direct client a request, only if the values differ. */
  static void checkRow(
      QueryValues queryValues,
      byte[] key,
      byte[] storedValue,
      byte[] encodedValue,
      CatalogSource indexes)
      throws IOException {
    JsonTree encodedTree = parseOrAbsent(encodedValue);
    if (containsValues(parseOrAbsent(storedValue), encodedTree)) {
      return;
    }
    IndexKeyCheck check = new IndexKeyCheck(queryValues, key, storedValue, encodedTree);
    for (IndexDefinition index : indexes.getCatalog().definitions()) {
      if (index.spec().coversKey(key)) {
        check.checkIndex(index.spec());
      }
    }
  }

  /** Fails if an index reads the JSON of a row whose decoded value the mapper cannot encode. */
  static void checkUnindexed(byte[] key, CatalogSource indexes, IOException encodingFailure)
      throws IOException {
    if (IndexedPaths.isIndexed(indexes.getCatalog(), key, List.of())) {
      throw new IOException(
          "the mapper cannot encode the decoded value, so its index keys cannot be verified; correct the failing getter or annotate it with @JsonIgnore: "
              + encodingFailure.getMessage(),
          encodingFailure);
    }
  }

  /** A mapper may read or write JSON that no index accepts, such as a repeated member name. */
  private static JsonTree parseOrAbsent(byte[] json) {
    try {
      return JsonText.parseTree(json);
    } catch (IOException _) {
      return Scalar.ABSENT;
    }
  }

  /** Returns whether {@code stored} has each non-null scalar of {@code encoded} at its location. */
  private static boolean containsValues(JsonTree stored, JsonTree encoded) {
    if (encoded instanceof Scalar) {
      return encoded.isNullOrAbsent() || encoded.equals(stored);
    }
    for (int index = 0; index < encoded.elements().size(); index++) {
      if (!containsValues(stored.getElement(index), encoded.getElement(index))) {
        return false;
      }
    }
    for (Map.Entry<String, JsonTree> member : encoded.members().entrySet()) {
      if (!containsValues(stored.getMember(member.getKey()), member.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** Adds one field at a time to the comparison, because fields in one array join by element. */
  private void checkIndex(IndexSpec spec) throws IOException {
    List<IndexField> fields = new ArrayList<>();
    JsonTree converted = encodedTree;
    for (IndexField field : spec.fields()) {
      if (!(field instanceof IndexField.Json json) || !isQueriedByValue(json)) {
        continue;
      }
      converted = convertField(converted, json);
      byte[] encodedValue = JsonText.writeTree(converted);
      Set<ByteBuffer> fieldKeys = extractKeys(spec, List.of(field), encodedValue);
      // A field without a decoded value is left out, because the class may not know its member.
      if (fieldKeys == null || fieldKeys.isEmpty()) {
        continue;
      }
      fields.add(field);
      Set<ByteBuffer> expectedKeys =
          fields.size() == 1 ? fieldKeys : extractKeys(spec, fields, encodedValue);
      if (lacksKeys(spec, fields, expectedKeys)) {
        throw new IOException(
            ("member %s is absent, null or encoded differently, so a query of index %s for its"
                    + " decoded value misses the row; replace the row, correct it through a"
                    + " table of JsonNode, or declare an optional member with a boxed type and"
                    + " without a default value")
                .formatted(json.pointer(), spec.name()));
      }
    }
  }

  private boolean lacksKeys(
      IndexSpec spec, List<IndexField> fields, @Nullable Set<ByteBuffer> expectedKeys) {
    Set<ByteBuffer> storedKeys = extractKeys(spec, fields, storedValue);
    return expectedKeys != null && storedKeys != null && !storedKeys.containsAll(expectedKeys);
  }

  private JsonTree convertField(JsonTree tree, IndexField.Json field) {
    return convertScalars(
        tree, IndexedPaths.splitPointer(field.pointer()), scalar -> convertScalar(scalar, field));
  }

  /** One instant has many texts, so a query of a string field does not take one. */
  private boolean isQueriedByValue(IndexField.Json field) {
    return field.type() != FieldType.STRING
        || queryValues.findValueClass(field.pointer()) != Instant.class;
  }

  /** Returns {@code scalar} as a query of {@code field} would pass it. */
  private Scalar convertScalar(Scalar scalar, IndexField.Json field) {
    String text = scalar.text();
    return switch (field.type()) {
      case STRING -> new Scalar(text, /* isString= */ true);
      case BOOLEAN ->
          text.equals("true") || text.equals("false")
              ? new Scalar(text, /* isString= */ false)
              : scalar;
      case INTEGER -> convertToInteger(scalar);
      case INSTANT ->
          scalar.isNumber()
                  && Date.class.isAssignableFrom(queryValues.findValueClass(field.pointer()))
              ? new Scalar(
                  new BigDecimal(text).scaleByPowerOfTen(-3).toString(), /* isString= */ false)
              : scalar;
    };
  }

  private static Scalar convertToInteger(Scalar scalar) {
    try {
      return scalar.text().length() > MAX_NUMBER_LENGTH
          ? scalar
          : new Scalar(
              Long.toString(new BigDecimal(scalar.text()).longValueExact()), /* isString= */ false);
    } catch (NumberFormatException | ArithmeticException _) {
      return scalar;
    }
  }

  /** Applies {@code conversion} to the non-null scalars that an index reads at {@code path}. */
  private static JsonTree convertScalars(
      JsonTree tree, List<String> path, UnaryOperator<Scalar> conversion) {
    if (tree instanceof Scalar scalar) {
      return path.isEmpty() && !scalar.isNullOrAbsent() ? conversion.apply(scalar) : tree;
    }
    List<String> remainingPath = path.isEmpty() ? path : path.subList(1, path.size());
    if (tree instanceof ArrayTree) {
      List<JsonTree> elements = new ArrayList<>(tree.elements());
      for (int index = 0; index < elements.size(); index++) {
        boolean isSelected = !path.isEmpty() && path.getFirst().equals(Integer.toString(index));
        elements.set(
            index,
            convertScalars(elements.get(index), isSelected ? remainingPath : path, conversion));
      }
      return new ArrayTree(elements);
    }
    Map<String, JsonTree> members = new LinkedHashMap<>(tree.members());
    if (!path.isEmpty()) {
      members.computeIfPresent(
          path.getFirst(), (_, member) -> convertScalars(member, remainingPath, conversion));
    }
    return new ObjectTree(members);
  }

  /** Returns null if the index cannot interpret {@code value}. No ready index has such a row. */
  private @Nullable Set<ByteBuffer> extractKeys(
      IndexSpec index, List<IndexField> fields, byte[] value) {
    IndexSpec spec = new IndexSpec(index.name(), index.keyPrefix(), fields, /* unique= */ false);
    try {
      return new IndexKeyExtractor(IndexDefinition.ofReady(1, spec))
              .extractNewKeys(
                  new RowParser(List.of(spec)).openNewRow(new StoredRow(key, value, 1, 1, 1)))
              .stream()
              .map(ByteBuffer::wrap)
              .collect(Collectors.toSet());
    } catch (InvalidValueException _) {
      return null;
    }
  }
}
