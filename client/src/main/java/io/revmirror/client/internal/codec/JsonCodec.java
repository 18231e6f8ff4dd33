package io.revmirror.client.internal.codec;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.ValueCodec;
import io.revmirror.client.internal.codec.ValueComparison.Difference;
import io.revmirror.client.internal.codec.decoder.EncodingVerifier;
import io.revmirror.client.internal.codec.decoder.MapperInspector;
import io.revmirror.client.internal.codec.decoder.RecordDecoder;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.WiderIndexMarker;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * JSON values bound to a class. Three checks keep a row and its value in agreement:
 *
 * <ul>
 *   <li>{@link ClassCheck} refuses the classes that cannot be read, written or queried correctly.
 *   <li>A read refuses a row that the mapper guesses at ({@link EncodingVerifier}), or that a query
 *       for the decoded value would miss ({@link IndexKeyCheck}).
 *   <li>A put reads its own row, and {@link ValueComparison} compares the result with the caller's
 *       object. No other step of a put, including the merge, is trusted to keep the value.
 * </ul>
 *
 * <p>The bytes of a row depend on no index catalog, because a writer's may be filtered or outdated.
 */
public final class JsonCodec<T> implements ValueCodec<T> {
  /**
   * {@code isComplete} is true if the row is known to store each non-null member of {@code value}.
   */
  private record OwnRow<T>(T value, boolean isComplete) {}

  private static final List<Inclusion> INCLUSIONS = List.of(Inclusion.values());
  private static final byte[] NO_KEY = {};

  private final JsonBinding<T> binding;
  private final ClassCatalog catalog;
  private final ClassCheck classCheck;
  private final QueryValues queryValues;
  private final TypedOperands operands;
  private final @Nullable RecordDecoder<T> recordDecoder;
  private final EncodingVerifier verifier;

  /** A table of {@code JsonNode} reads any row, so that it can correct one. */
  private final boolean isTreeTable;

  /** The record decoder compares only components with the row, and not a getter's result. */
  private final boolean hasCustomGetter;

  /**
   * Creates the codec of {@code type}.
   *
   * @throws IllegalArgumentException if {@code binding} would ignore annotations of {@code type},
   *     or cannot replace the elements of one of its collections
   */
  public JsonCodec(Class<T> type, JsonBinding<T> binding) {
    MapperInspector inspector = binding.createInspector();
    this.isTreeTable = binding.getVersion().containsClass(type);
    this.catalog = new ClassCatalog(binding);
    new AnnotationCheck(binding.getVersion(), catalog).checkClass(type);
    this.classCheck = new ClassCheck(type, catalog);
    this.binding = binding.withBeanCheck(catalog::checkReadable);
    this.queryValues = new QueryValues(type, binding, catalog);
    this.operands = new TypedOperands(type, this.binding, catalog);
    this.recordDecoder = RecordDecoder.tryCreate(type, inspector);
    this.hasCustomGetter = recordDecoder != null && catalog.hasCustomGetter(type);
    this.verifier = new EncodingVerifier(type, inspector, binding::writeProperty);
  }

  public QueryValues getQueryValues() {
    return queryValues;
  }

  public TypedOperands getOperands() {
    return operands;
  }

  /**
   * Throws {@code IllegalArgumentException} if {@code index} reads a member that the class computes
   * or does not write. Its stored value can differ from that of the decoded object.
   */
  public void checkIndex(IndexSpec index) {
    if (!classCheck.hasUnstoredMember()) {
      return;
    }
    for (IndexField field : index.fields()) {
      if (field instanceof IndexField.Json json && classCheck.isUnstored(json.pointer())) {
        throw new IllegalArgumentException(
            "index %s reads member %s, which the table's class does not both write and read, so a query could miss rows; give the member a getter and a setter or creator parameter, or query through a table of JsonNode"
                .formatted(index.name(), json.pointer()));
      }
    }
  }

  /** Decodes {@code bytes} without the checks of {@link #decodeRow}. */
  @Override
  public T decode(byte[] bytes) throws IOException {
    T decoded = recordDecoder == null ? null : recordDecoder.tryDecode(bytes);
    return decoded != null ? decoded : readValue(bytes);
  }

  /** Decodes the row at {@code key}, and fails if the mapper guesses or a query would miss it. */
  public T decodeRow(byte[] key, byte[] bytes, CatalogSource indexes) throws IOException {
    T decoded = recordDecoder == null ? null : recordDecoder.tryDecode(bytes);
    if (decoded != null && !hasCustomGetter) {
      return decoded;
    }
    T value = decoded != null ? decoded : readValue(bytes);
    verifyRow(key, bytes, value, indexes);
    return value;
  }

  /** Returns whether {@code bytes} is the encoding of {@code value} with every member. */
  private boolean verifyRow(byte[] key, byte[] bytes, T value, CatalogSource indexes)
      throws IOException {
    if (isTreeTable) {
      return true;
    }
    // A check reads the catalog only if its outcome depends on the indexes.
    IndexCatalog[] consultedCatalog = {IndexCatalog.EMPTY};
    boolean isComplete =
        checkRow(key, bytes, value, () -> consultedCatalog[0] = indexes.getCatalog());
    if (WiderIndexMarker.coversKey(consultedCatalog[0], key)) {
      throw new UnverifiableRowException();
    }
    return isComplete;
  }

  private boolean checkRow(byte[] key, byte[] bytes, T value, CatalogSource indexes)
      throws IOException {
    byte[] encoded;
    try {
      encoded = binding.writeValue(value, Inclusion.ALWAYS);
    } catch (IOException e) {
      IndexKeyCheck.checkUnindexed(key, indexes, e);
      encoded = null;
    }
    if (Arrays.equals(encoded, bytes)) {
      return true;
    }
    try {
      verifier.verifyDocument(
          bytes, path -> IndexedPaths.isIndexed(indexes.getCatalog(), key, path));
    } catch (IOException e) {
      // The mapper's own encoding needs no guess, even where the verifier cannot follow it.
      if (encoded == null
          || !Arrays.equals(binding.writeValue(value, Inclusion.CONFIGURED), bytes)) {
        throw e;
      }
    }
    if (encoded != null) {
      IndexKeyCheck.checkRow(queryValues, key, bytes, encoded, indexes);
    }
    return false;
  }

  private T readValue(byte[] bytes) throws IOException {
    T value = binding.readValue(bytes);
    if (value == null) {
      throw new IOException("the value is JSON null");
    }
    return value;
  }

  /**
   * Returns a row that decodes to {@code value}. It has the {@link ImpliedMembers}, and those of a
   * wider {@link Inclusion} if it needs them for that.
   */
  @Override
  public byte[] encode(T value) throws IOException {
    return encodeRow(null, value);
  }

  @Override
  public byte[] encodeUpdate(byte[] previousBytes, T value) throws IOException {
    return encodeRow(new RowMerger(this, binding, catalog, previousBytes), value);
  }

  /**
   * Like {@link #encodeUpdate}, but fails if an index misses the result because of a member that
   * stays as another writer stored it.
   */
  public byte[] mergeRow(byte[] key, byte[] previousBytes, T value, CatalogSource indexes)
      throws IOException {
    byte[] bytes = encodeUpdate(previousBytes, value);
    decodeOwnRow(key, bytes, indexes);
    return bytes;
  }

  private byte[] encodeRow(@Nullable RowMerger merger, T value) throws IOException {
    classCheck.checkWritable();
    IOException failure = null;
    for (Inclusion inclusion : INCLUSIONS) {
      try {
        byte[] bytes =
            merger != null
                ? merger.mergeValue(value, inclusion)
                : binding.writeValue(value, inclusion);
        OwnRow<T> row = decodeOwnRow(NO_KEY, bytes, () -> IndexCatalog.EMPTY);
        ValueComparison comparison = new ValueComparison(binding, catalog);
        Difference difference = comparison.compareValues(value, row.value());
        // A merge can keep a member that the mapper omits, which may still need its marker.
        if (difference == null
            && row.isComplete()
            && !comparison.hasErasedClass()
            && inclusion == Inclusion.CONFIGURED
            && (merger == null || merger.isReplacement())) {
          return bytes;
        }
        if (difference != null && merger != null) {
          bytes = merger.addAlteredDefaults(bytes, value, inclusion);
          difference = compareRow(bytes, value);
        }
        if (difference != null) {
          failure = difference.toException();
          continue;
        }
        byte[] completed =
            addImpliedMembers(bytes, value, merger != null, comparison.hasErasedClass(), inclusion);
        if (completed != null) {
          return completed;
        }
      } catch (IOException e) {
        failure = failure != null ? failure : e;
      }
    }
    throw requireNonNull(failure);
  }

  /** Returns null if only a wider inclusion ensures that a merge stores every changed member. */
  private byte @Nullable [] addImpliedMembers(
      byte[] bytes, T value, boolean isMerged, boolean hasErasedClass, Inclusion inclusion)
      throws IOException {
    if (isTreeTable) {
      return bytes;
    }
    boolean isConfigured = inclusion == Inclusion.CONFIGURED;
    ImpliedMembers members = ImpliedMembers.createForRow(binding, catalog);
    if (isConfigured
        && !members.hasOmittedMember(
            value, isMerged ? binding.writeValue(value, inclusion) : bytes)) {
      return bytes;
    }
    if (isConfigured && isMerged && hasErasedClass) {
      return null;
    }
    // A merge may store the elements of a set in another order than value has.
    byte[] completed = members.completeRow(bytes, isMerged ? decode(bytes) : value);
    if (isConfigured && !members.isAligned()) {
      return null;
    }
    Difference difference = Arrays.equals(completed, bytes) ? null : compareRow(completed, value);
    if (difference != null) {
      throw difference.toException();
    }
    return completed;
  }

  private @Nullable Difference compareRow(byte[] bytes, T value) throws IOException {
    T decoded = decodeOwnRow(NO_KEY, bytes, () -> IndexCatalog.EMPTY).value();
    return ValueComparison.findDifference(value, decoded, binding, catalog);
  }

  private OwnRow<T> decodeOwnRow(byte[] key, byte[] bytes, CatalogSource indexes)
      throws IOException {
    try {
      // The record decoder declines a row in which an absent member has a value other than null.
      T decoded = recordDecoder == null ? null : recordDecoder.tryDecode(bytes);
      T value = decoded != null ? decoded : readValue(bytes);
      return new OwnRow<>(
          value, (decoded != null && !hasCustomGetter) || verifyRow(key, bytes, value, indexes));
    } catch (IOException e) {
      throw new IOException("a read of this table would refuse the row: " + e.getMessage(), e);
    }
  }
}
