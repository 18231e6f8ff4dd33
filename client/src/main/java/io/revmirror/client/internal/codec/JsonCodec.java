package io.revmirror.client.internal.codec;

import io.revmirror.client.ValueCodec;
import io.revmirror.client.internal.codec.decoder.RecordDecoder;
import io.revmirror.client.internal.codec.decoder.SpellingVerifier;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** JSON values bound to a class. An update stores only what the application changed. */
public final class JsonCodec<T> implements ValueCodec<T> {
  /** The limit on the JSON that one update decodes to pair array elements. */
  private static final int MAX_PROBE_BYTES = 16 << 20;

  private final JsonBinding<T> binding;
  private final ClassCatalog catalog;
  private final QueryValues queryValues;
  private final @Nullable RecordDecoder<T> recordDecoder;
  private final SpellingVerifier verifier;

  /**
   * Creates the codec of {@code type}.
   *
   * @throws IllegalArgumentException if {@code binding} would ignore annotations of {@code type}
   */
  public JsonCodec(Class<T> type, JsonBinding<T> binding) {
    this.binding = binding;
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
    return decoded != null ? decoded : readVerifiedValue(key, bytes, indexes);
  }

  private T readVerifiedValue(byte[] key, byte[] bytes, CatalogSource indexes) throws IOException {
    T value = readValue(bytes);
    Set<List<String>> deferredPaths =
        verifier.verifyDocument(
            bytes, path -> IndexedPaths.isIndexed(indexes.getCatalog(), key, path));
    byte[] encoded = deferredPaths.isEmpty() ? null : tryEncode(value);
    // Comparing the bytes first saves a direct client the request for the catalog.
    if (encoded != null && !Arrays.equals(encoded, bytes)) {
      new IndexKeyCheck(key, bytes, encoded).checkMembers(indexes.getCatalog(), deferredPaths);
    }
    return value;
  }

  /** Returns null if the mapper cannot write {@code value}, as for a class that is only read. */
  private byte @Nullable [] tryEncode(T value) {
    try {
      return encode(value);
    } catch (IOException _) {
      return null;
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
    return binding.writeValue(value);
  }

  @Override
  public byte[] encodeUpdate(byte[] previousBytes, T value) throws IOException {
    byte[] updatedBytes = encode(value);
    try {
      T previous = decode(previousBytes);
      return Arrays.equals(encode(previous), previousBytes)
          ? updatedBytes
          : mergeUpdate(previousBytes, encodeTree(previous), encodeTree(value));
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
            merged, updated, tree -> encodeTree(decode(JsonText.writeTree(tree)))));
  }

  private JsonTree encodeTree(T value) throws IOException {
    Map<String, Object> sources = new HashMap<>();
    return JsonText.parseTree(binding.writeValue(value, sources::put), sources);
  }

  private final class LimitedRoundTrip implements RoundTrip {
    private long byteCount;

    @Override
    public JsonTree reencodeTree(JsonTree stored) throws IOException {
      byte[] json = JsonText.writeTree(stored);
      byteCount += json.length;
      if (byteCount > MAX_PROBE_BYTES) {
        throw new IOException(
            "pairing array elements that have no unique member exceeds the limit of %d decoded bytes"
                .formatted(MAX_PROBE_BYTES));
      }
      return encodeTree(decode(json));
    }
  }
}
