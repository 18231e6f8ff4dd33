package io.revmirror.client.internal.codec;

import io.revmirror.client.ValueCodec;
import io.revmirror.client.internal.codec.decoder.RecordDecoder;
import io.revmirror.client.internal.codec.decoder.SpellingVerifier;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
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

  /** A table of {@code JsonNode} reads any row, so that it can correct one. */
  private final boolean isTreeTable;

  /**
   * Creates the codec of {@code type}.
   *
   * @throws IllegalArgumentException if {@code binding} would ignore annotations of {@code type}
   */
  public JsonCodec(Class<T> type, JsonBinding<T> binding) {
    this.binding = binding;
    this.encoder = new ValueEncoder(binding);
    this.isTreeTable = binding.getVersion().containsClass(type);
    this.catalog = new ClassCatalog(binding);
    this.queryValues = new QueryValues(type, binding, catalog);
    new AnnotationCheck(binding.getVersion(), catalog).checkClass(type);
    this.recordDecoder = RecordDecoder.tryCreate(type, binding.createInspector());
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
    }
    return decoded;
  }

  /** Fails if {@link #decodeRow} would refuse {@code bytes} although the mapper reads them. */
  public void checkEncodedRow(byte[] key, byte[] bytes, CatalogSource indexes) throws IOException {
    if (isTreeTable || (recordDecoder != null && recordDecoder.tryDecode(bytes) != null)) {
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
    byte[] encoded = isTreeTable ? null : encoder.encodeCompletely(value);
    if (encoded != null) {
      IndexKeyCheck.checkRow(queryValues, key, bytes, encoded, indexes);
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
    return encoder.encodeValue(value);
  }

  @Override
  public byte[] encodeUpdate(byte[] previousBytes, T value) throws IOException {
    byte[] updatedBytes = encode(value);
    try {
      T previous = decode(previousBytes);
      byte[] mergedBytes =
          Arrays.equals(encode(previous), previousBytes)
              ? updatedBytes
              : mergeUpdate(previousBytes, encoder.encodeTree(previous), encoder.encodeTree(value));
      checkUnwrittenMembers(value, updatedBytes, mergedBytes);
      return mergedBytes;
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "; to overwrite the whole row, use Transaction.replace", e);
    }
  }

  private byte[] mergeUpdate(byte[] storedBytes, JsonTree known, JsonTree updated)
      throws IOException {
    if (known.equals(updated)) {
      return storedBytes.clone();
    }
    StoredPart root =
        StoredPart.ofRoot(JsonText.parseTree(storedBytes), known, catalog, new LimitedRoundTrip());
    JsonTree merged = JsonMerge.mergeUpdate(root, updated);
    return JsonText.writeTree(
        MergeVerifier.verifyMerge(
            merged, updated, tree -> encoder.encodeTree(decode(JsonText.writeTree(tree)))));
  }

  /**
   * The merge cannot see a change to a member that the mapper only reads, and would lose it. A
   * field that merely has a setter is the application's own state, unless the row stores it.
   */
  private void checkUnwrittenMembers(T value, byte[] updatedBytes, byte[] mergedBytes)
      throws IOException {
    T merged = decode(mergedBytes);
    Optional<String> path = encoder.findUnwrittenChange(value, merged, MemberScope.DECLARED);
    if (path.isEmpty()
        && !Arrays.equals(updatedBytes, mergedBytes)
        && encoder.findUnwrittenChange(value, merged, MemberScope.COMPLETE).isPresent()) {
      path = encoder.findUnwrittenChange(decode(updatedBytes), merged, MemberScope.COMPLETE);
    }
    if (path.isPresent()) {
      throw new IOException(
          "the put changes member %s, which the mapper does not write".formatted(path.get()));
    }
  }

  private final class LimitedRoundTrip implements RoundTrip {
    private long byteCount;

    @Override
    public JsonTree reencodeTree(JsonTree stored) throws IOException {
      byte[] json = JsonText.writeTree(stored);
      byteCount += json.length;
      if (byteCount > MAX_PROBE_BYTES) {
        throw new ProbeLimitException(
            "pairing array elements that have no unique member exceeds the limit of %d decoded bytes"
                .formatted(MAX_PROBE_BYTES));
      }
      return encoder.encodeTree(decode(json));
    }
  }
}
