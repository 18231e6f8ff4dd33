package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Merges the value of one put into its stored row, with {@link JsonMerge}. */
final class RowMerger {
  /** The limit on the JSON that one put decodes to pair array elements. */
  private static final int MAX_PROBE_BYTES = 16 << 20;

  private static final Pattern INDEX_SEGMENT = Pattern.compile("/\\d+(?=/|$)");

  /** Whether any set of the updated value has an order, by its pointer without array indexes. */
  private final Map<String, Boolean> isOrderedBySetPath = new HashMap<>();

  private final JsonCodec<?> codec;
  private final JsonBinding<?> binding;
  private final ClassCatalog catalog;
  private final byte[] storedBytes;
  private final Object storedValue;
  private long probeByteCount;
  private boolean isReplacement;

  RowMerger(JsonCodec<?> codec, JsonBinding<?> binding, ClassCatalog catalog, byte[] storedBytes)
      throws IOException {
    this.codec = codec;
    this.binding = binding;
    this.catalog = catalog;
    this.storedBytes = storedBytes;
    try {
      this.storedValue = codec.decode(storedBytes);
    } catch (IOException e) {
      throw addRemedy(e);
    }
  }

  /** Returns the stored row with the members in which {@code value} differs from its decoding. */
  byte[] mergeValue(Object value, Inclusion inclusion) throws IOException {
    try {
      isReplacement = Arrays.equals(binding.writeValue(storedValue, inclusion), storedBytes);
      if (isReplacement) {
        return binding.writeValue(value, inclusion);
      }
      JsonTree updated = encodeUpdatedTree(value, inclusion);
      JsonTree known = encodeTree(storedValue, inclusion);
      if (known.equalsInKeyOrder(updated)) {
        return storedBytes.clone();
      }
      StoredPart root =
          StoredPart.ofRoot(
              JsonText.parseTree(storedBytes), known, catalog, tree -> probeTree(tree, inclusion));
      return JsonText.writeTree(JsonMerge.mergeUpdate(root, updated));
    } catch (IOException e) {
      throw addRemedy(e);
    }
  }

  /** Returns whether the last {@link #mergeValue} returned the mapper's encoding of its value. */
  boolean isReplacement() {
    return isReplacement;
  }

  /**
   * Returns {@code mergedBytes} with the absent members in which their decoding differs from {@code
   * value}. A constructor can derive the default of an absent member from a changed one.
   */
  byte[] addAlteredDefaults(byte[] mergedBytes, Object value, Inclusion inclusion)
      throws IOException {
    return JsonText.writeTree(
        addAlteredDefaults(
            JsonText.parseTree(mergedBytes),
            encodeTree(codec.decode(mergedBytes), inclusion),
            encodeTree(value, inclusion)));
  }

  private static JsonTree addAlteredDefaults(JsonTree merged, JsonTree actual, JsonTree expected) {
    if (!(merged instanceof ObjectTree object)) {
      return merged;
    }
    Map<String, JsonTree> members = new LinkedHashMap<>(merged.members());
    expected
        .members()
        .forEach(
            (name, member) -> {
              if (!member.equals(actual.getMember(name))) {
                members.merge(
                    name,
                    member,
                    (stored, _) -> addAlteredDefaults(stored, actual.getMember(name), member));
              }
            });
    return object.withMembers(members);
  }

  private JsonTree probeTree(JsonTree tree, Inclusion inclusion) throws IOException {
    byte[] json = JsonText.writeTree(tree);
    probeByteCount += json.length;
    if (probeByteCount > MAX_PROBE_BYTES) {
      throw new RoundTrip.ProbeLimitException(
          "pairing array elements that have no unique member exceeds the limit of %d decoded bytes"
              .formatted(MAX_PROBE_BYTES));
    }
    return encodeTree(codec.decode(json), inclusion);
  }

  private JsonTree encodeUpdatedTree(Object value, Inclusion inclusion) throws IOException {
    Map<String, Object> sources = new HashMap<>();
    byte[] json = binding.writeValue(value, inclusion, Set.of(), sources::put);
    sources.forEach(
        (pointer, source) -> {
          if (source instanceof Set) {
            isOrderedBySetPath.merge(
                removeIndexes(pointer), source instanceof SequencedSet, Boolean::logicalOr);
          }
        });
    return JsonText.parseTree(json, sources);
  }

  /** A decoded set has an order, which is no change if the updated value's set there has none. */
  private JsonTree encodeTree(Object value, Inclusion inclusion) throws IOException {
    Map<String, Object> sources = new HashMap<>();
    byte[] json = binding.writeValue(value, inclusion, Set.of(), sources::put);
    sources.replaceAll(
        (pointer, source) ->
            source instanceof SequencedSet
                    && !isOrderedBySetPath.getOrDefault(removeIndexes(pointer), true)
                ? Set.of()
                : source);
    return JsonText.parseTree(json, sources);
  }

  private static String removeIndexes(String pointer) {
    return INDEX_SEGMENT.matcher(pointer).replaceAll("/");
  }

  private static IOException addRemedy(IOException failure) {
    return new IOException(
        failure.getMessage() + "; to overwrite the whole row, use Transaction.replace", failure);
  }
}
