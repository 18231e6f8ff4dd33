package io.revmirror.engine.extract;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The sorted, distinct keys of one row in one index. A small row can have very many, so they are
 * validated and measured from their products, and built at the first access to the list.
 * Unmodifiable, but not thread-safe.
 */
public final class IndexKeyList extends AbstractList<byte[]> implements RandomAccess {
  private final List<KeyProduct> products;

  // Products may overlap, so the size of their union lies between that of the largest and the sum.
  private final MemberSize minSize;
  private final MemberSize maxSize;

  private @Nullable List<byte[]> indexKeys;

  /**
   * Takes the union of {@code products}, and announces them to {@code listener}.
   *
   * @throws InvalidValueException if a product or a key exceeds its limit
   */
  IndexKeyList(List<KeyProduct> products, int rowKeyLength, ProductListener listener) {
    this.products = products;
    MemberSize largest = MemberSize.ZERO;
    MemberSize total = MemberSize.ZERO;
    for (KeyProduct product : products) {
      MemberSize size = product.computeSize(rowKeyLength);
      largest = size.byteCount() > largest.byteCount() ? size : largest;
      total = total.addSize(size);
      listener.onProduct(size.memberCount(), size.byteCount());
    }
    minSize = largest;
    maxSize = total;
    checkKeyLengths(products);
  }

  public static IndexKeyList createEmpty() {
    return new IndexKeyList(List.of(), 0, ProductListener.NONE);
  }

  /**
   * Returns a lower bound of the bytes of the members that are in only one of this list and {@code
   * other}, with {@code overheadBytes} for each. Builds no key.
   */
  public long getMinDifferenceBytes(IndexKeyList other, int overheadBytes) {
    long growthBytes =
        minSize.getTotalBytes(overheadBytes) - other.maxSize.getTotalBytes(overheadBytes);
    long reductionBytes =
        other.minSize.getTotalBytes(overheadBytes) - maxSize.getTotalBytes(overheadBytes);
    return Math.max(0, Math.max(growthBytes, reductionBytes));
  }

  /** Returns an upper bound of {@link #countBytes}. Builds no key. */
  public long getMaxBytes(int overheadBytes) {
    return maxSize.getTotalBytes(overheadBytes);
  }

  /** Returns the bytes of the members, with {@code overheadBytes} for each. */
  public long countBytes(int rowKeyLength, int overheadBytes) {
    return products.size() <= 1
        ? getMaxBytes(overheadBytes)
        : KeyProduct.sumMemberBytes(this, rowKeyLength + overheadBytes);
  }

  @Override
  public byte[] get(int index) {
    return getKeys().get(index);
  }

  @Override
  public int size() {
    return getKeys().size();
  }

  private List<byte[]> getKeys() {
    if (indexKeys == null) {
      indexKeys = products.size() == 1 ? products.getFirst().buildKeys() : buildUnion();
    }
    return indexKeys;
  }

  private List<byte[]> buildUnion() {
    List<byte[]> union = new ArrayList<>();
    for (KeyProduct product : products) {
      union.addAll(product.buildKeys());
    }
    return KeyProduct.sortDistinct(union);
  }

  private static void checkKeyLengths(List<KeyProduct> products) {
    byte[] firstKey = null;
    for (KeyProduct product : products) {
      byte[] key = product.findOversizedKey();
      if (key != null && (firstKey == null || Keys.ORDER.compare(key, firstKey) < 0)) {
        firstKey = key;
      }
    }
    if (firstKey != null) {
      throw new InvalidValueException(
          "an index key has " + firstKey.length + " bytes, limit " + Limits.MAX_INDEX_KEY_BYTES);
    }
  }
}
