package io.revmirror.engine.extract;

/**
 * Observes the work of combining a row's field values into index keys, which is not proportional to
 * the size of the row. It may throw to abort the extraction.
 */
@FunctionalInterface
public interface ProductListener {
  ProductListener NONE = (_, _) -> {};

  /** Announces {@code tupleCount} combinations of values, with {@code byteCount} bytes in total. */
  void onProduct(long tupleCount, long byteCount);
}
