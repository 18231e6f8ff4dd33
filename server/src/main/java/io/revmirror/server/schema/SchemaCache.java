package io.revmirror.server.schema;

import io.revmirror.protocol.runtime.MemoryLimits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the heap of the compilations in this process. Beyond its capacity it releases those that
 * have not been used lately, by the clock algorithm, and their next use compiles them again. New
 * schemas are admitted only within the capacity, so that happens to stored schemas only if an
 * earlier release or a node with a larger heap has admitted them. Thread-safe.
 */
final class SchemaCache {
  static final SchemaCache SHARED =
      new SchemaCache(MemoryLimits.OF_PROCESS.getCompiledSchemaBytes());

  private final long capacityBytes;
  private final SequencedMap<CompiledSchema, Long> heapBytesBySchema = new LinkedHashMap<>();
  private long totalBytes;

  SchemaCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Retains the compilation of {@code schema}, even if it alone exceeds the capacity. */
  synchronized void addSchema(CompiledSchema schema, SchemaCompiler.Compilation compilation) {
    Long previousBytes = heapBytesBySchema.remove(schema);
    totalBytes += compilation.heapBytes() - (previousBytes == null ? 0 : previousBytes);
    // Concurrent checks set the flags again, so only one pass skips the schemas that are in use.
    int remainingSkipCount = heapBytesBySchema.size();
    while (totalBytes > capacityBytes && !heapBytesBySchema.isEmpty()) {
      Map.Entry<CompiledSchema, Long> oldest = heapBytesBySchema.pollFirstEntry();
      if (remainingSkipCount-- > 0 && oldest.getKey().clearUsedFlag()) {
        heapBytesBySchema.put(oldest.getKey(), oldest.getValue());
      } else {
        oldest.getKey().setCompilation(null);
        totalBytes -= oldest.getValue();
      }
    }
    heapBytesBySchema.put(schema, compilation.heapBytes());
    schema.setCompilation(compilation);
  }
}
