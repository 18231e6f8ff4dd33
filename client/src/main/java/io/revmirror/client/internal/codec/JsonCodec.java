package io.revmirror.client.internal.codec;

import io.revmirror.client.ValueCodec;
import io.revmirror.client.internal.codec.decoder.RecordDecoder;
import io.revmirror.client.internal.codec.decoder.SpellingVerifier;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** JSON values bound to a class. An update stores only what the application changed. */
public final class JsonCodec<T> implements ValueCodec<T> {
  /** The limit on the JSON that one update decodes to pair array elements. */
  private static final int MAX_PROBE_BYTES = 16 << 20;

  private final JsonBinding<T> binding;
  private final ValueEncoder encoder;
  private final ClassCatalog catalog;
  private final QueryValues queryValues;
  private final @Nullable RecordDecoder<T> recordDecoder;
  private final SpellingVerifier verifier;
  private final UnwrittenMemberCheck unwrittenMembers;

  /** A table of {@code JsonNode} reads any row, so that it can correct one. */
  private final boolean isTreeTable;

  /** The record decoder compares only components with the row, and not a getter's result. */
  private final boolean hasCustomGetter;

  /**
   * Creates the codec of {@code type}.
   *
   * @throws IllegalArgumentException if {@code binding} would ignore annotations of {@code type}
   */
  public JsonCodec(Class<T> type, JsonBinding<T> binding) {
    this.binding = binding;
    this.encoder = new ValueEncoder(binding);
    this.isTreeTable = binding.getVersion().containsClass(type);
    this.catalog = new ClassCatalog(binding, MemberScope.CONFIGURED);
    this.unwrittenMembers = new UnwrittenMemberCheck(binding, catalog);
    this.queryValues = new QueryValues(type, binding, catalog);
    new AnnotationCheck(binding.getVersion(), catalog).checkClass(type);
    this.recordDecoder = RecordDecoder.tryCreate(type, binding.createInspector());
    this.hasCustomGetter = recordDecoder != null && ComputedMembers.hasCustomGetter(catalog, type);
    this.verifier = new SpellingVerifier(type, binding.createInspector(), binding::writeProperty);
  }

  public QueryValues getQueryValues() {
    return queryValues;
  }

  /** Decodes {@code bytes} without verifying their spellings. */
  @Override
  public T decode(byte[] bytes) throws IOException {
    T decoded = recordDecoder == null ? null : recordDecoder.tryDecode(bytes);
    return decoded != null ? decoded : readValue(bytes);
  }

  /** Decodes the row at {@code key}, and fails if the mapper guesses or a query would miss it. */
  public T decodeRow(byte[] key, byte[] bytes, CatalogSource indexes) throws IOException {
    T decoded = recordDecoder == null ? null : recordDecoder.tryDecode(bytes);
    if (decoded == null) {
      decoded = readValue(bytes);
      verifyRow(key, bytes, decoded, indexes);
    } else if (hasCustomGetter) {
      checkIndexKeys(key, bytes, decoded, indexes);
    }
    return decoded;
  }

  /**
   * Encodes the row at {@code key} with each member that an index needs, and fails if a read would
   * refuse it.
   *
   * @param previousBytes the row to merge into, or null to replace it
   */
  public byte[] encodeRow(
      byte[] key, byte @Nullable [] previousBytes, T value, CatalogSource source)
      throws IOException {
    WriteIndexes indexes = new WriteIndexes(key, source);
    byte[] bytes =
        previousBytes == null
            ? encoder.encodeValue(value, indexes::mayBeIndexed)
            : encodeUpdate(previousBytes, value, indexes::mayBeIndexed);
    checkEncodedRow(key, bytes, indexes);
    return bytes;
  }

  /** Fails if {@link #decodeRow} would refuse {@code bytes} although the mapper reads them. */
  private void checkEncodedRow(byte[] key, byte[] bytes, CatalogSource indexes) throws IOException {
    if (isTreeTable
        || (recordDecoder != null && !hasCustomGetter && recordDecoder.tryDecode(bytes) != null)) {
      return;
    }
    T value;
    try {
      value = readValue(bytes);
    } catch (IOException _) {
      return; // An application may use a class only for writing.
    }
    verifyRow(key, bytes, value, indexes);
  }

  private void verifyRow(byte[] key, byte[] bytes, T value, CatalogSource indexes)
      throws IOException {
    verifier.verifyDocument(bytes, path -> IndexedPaths.isIndexed(indexes.getCatalog(), key, path));
    checkIndexKeys(key, bytes, value, indexes);
  }

  private void checkIndexKeys(byte[] key, byte[] bytes, T value, CatalogSource indexes)
      throws IOException {
    byte[] encoded = isTreeTable ? null : encoder.encodeCompletely(value);
    if (encoded != null) {
      IndexKeyCheck.checkRow(
          queryValues,
          key,
          bytes,
          encoded,
          indexes,
          pointer -> {
            JsonTree known = encoder.describeValue(value);
            return ComputedMembers.hasStoredResult(
                    catalog,
                    JsonText.parseTree(bytes),
                    known,
                    pointer,
                    tree -> encoder.describeValue(decode(JsonText.writeTree(tree))))
                ? ComputedMembers.removeResults(catalog, known)
                : null;
          });
    }
  }

  private T readValue(byte[] bytes) throws IOException {
    T value = binding.readValue(bytes);
    if (value == null) {
      throw new IOException("the value is JSON null");
    }
    return value;
  }

  @Override
  public byte[] encode(T value) throws IOException {
    return encoder.encodeValue(value, _ -> false);
  }

  @Override
  public byte[] encodeUpdate(byte[] previousBytes, T value) throws IOException {
    return encodeUpdate(previousBytes, value, _ -> false);
  }

  private byte[] encodeUpdate(byte[] previousBytes, T value, Predicate<String> isIndexed)
      throws IOException {
    byte[] updatedBytes = encoder.encodeValue(value, isIndexed);
    try {
      T previous = decode(previousBytes);
      byte[] mergedBytes =
          Arrays.equals(encoder.encodeValue(previous, isIndexed), previousBytes)
              ? updatedBytes
              : mergeUpdate(previousBytes, previous, value, isIndexed);
      unwrittenMembers.checkMerge(value, updatedBytes, decode(mergedBytes), mergedBytes);
      return mergedBytes;
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "; to overwrite the whole row, use Transaction.replace", e);
    }
  }

  private byte[] mergeUpdate(byte[] storedBytes, T previous, T value, Predicate<String> isIndexed)
      throws IOException {
    JsonTree known = encoder.encodeTree(previous, isIndexed);
    JsonTree updated = encoder.encodeTree(value, isIndexed);
    if (known.equals(updated)) {
      return storedBytes.clone();
    }
    StoredPart root =
        StoredPart.ofRoot(
            JsonText.parseTree(storedBytes), known, catalog, new LimitedRoundTrip(isIndexed));
    JsonTree merged = JsonMerge.mergeUpdate(root, updated);
    return JsonText.writeTree(
        MergeVerifier.verifyMerge(
            merged,
            updated,
            tree -> encoder.encodeTree(decode(JsonText.writeTree(tree)), isIndexed)));
  }

  private final class LimitedRoundTrip implements RoundTrip {
    private final Predicate<String> isIndexed;
    private long byteCount;

    LimitedRoundTrip(Predicate<String> isIndexed) {
      this.isIndexed = isIndexed;
    }

    @Override
    public JsonTree reencodeTree(JsonTree stored) throws IOException {
      byte[] json = JsonText.writeTree(stored);
      byteCount += json.length;
      if (byteCount > MAX_PROBE_BYTES) {
        throw new ProbeLimitException(
            "pairing array elements that have no unique member exceeds the limit of %d decoded bytes"
                .formatted(MAX_PROBE_BYTES));
      }
      return encoder.encodeTree(decode(json), isIndexed);
    }
  }
}
