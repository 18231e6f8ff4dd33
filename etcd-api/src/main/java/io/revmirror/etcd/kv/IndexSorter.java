package io.revmirror.etcd.kv;

import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/** A stable merge sort of indexes. The JDK sorts by a comparator only what is boxed. */
final class IndexSorter {
  private IndexSorter() {}

  /** Returns the indexes from 0 to {@code count - 1} in the order of {@code comparator}. */
  static int[] sortIndexes(int count, IntBinaryOperator comparator) {
    int[] source = IntStream.range(0, count).toArray();
    int[] target = new int[count];
    for (int width = 1; width < count; width *= 2) {
      for (int start = 0; start < count; start += 2 * width) {
        int middle = Math.min(start + width, count);
        int end = Math.min(middle + width, count);
        for (int left = start, right = middle, index = start; index < end; index++) {
          boolean takesLeft =
              right == end
                  || (left < middle && comparator.applyAsInt(source[left], source[right]) <= 0);
          target[index] = takesLeft ? source[left++] : source[right++];
        }
      }
      int[] merged = target;
      target = source;
      source = merged;
    }
    return source;
  }
}
