package io.revmirror.engine.benchmark;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.store.OffHeapEngine;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/**
 * Drives one build of the engine, in whose class loader it is defined, and so has only JDK types in
 * its interface. For an operation and its input, it returns the work to be timed, whose result is
 * equal in all builds.
 */
public final class EngineDriver implements BiFunction<String, List<byte[]>, LongSupplier> {
  private static final int HISTORY_REVISIONS = Integer.getInteger("historyRevisions", 0);

  private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private long checksum;

  /** A build whose path contains "compressed" compresses values. Earlier builds lack the method. */
  public EngineDriver() throws ReflectiveOperationException {
    for (Method method : Engine.class.getMethods()) {
      if (method.getName().equals("compressValues")
          && engine
              .getClass()
              .getProtectionDomain()
              .getCodeSource()
              .getLocation()
              .getPath()
              .contains("compressed")) {
        Object policy = method.getParameterTypes()[0].getField("ALWAYS").get(null);
        method.invoke(engine, policy, (Executor) Runnable::run);
      }
    }
  }

  @Override
  public LongSupplier apply(String operation, List<byte[]> input) {
    return switch (operation) {
      case "get" -> () -> readAll(input, false);
      case "lookup" -> () -> readAll(input, true);
      case "count" -> () -> countAll(input);
      case "memory" -> () -> engine.getMemoryUsage().allocatedBytes();
      default -> prepareGroup(input.stream().map(ChangeBatch::decode).toList());
    };
  }

  private LongSupplier prepareGroup(List<ChangeBatch> batches) {
    return () -> {
      engine.applyBatches(batches);
      if (HISTORY_REVISIONS > 0) {
        engine.retainRowHistoryFrom(engine.getRevision() - HISTORY_REVISIONS);
      }
      engine.publish();
      return engine.getWriterView().getDigest();
    };
  }

  private long readAll(List<byte[]> keys, boolean isLookup) {
    for (byte[] key : keys) {
      try (EngineView view = engine.openView()) {
        if (isLookup) {
          view.scanIndex(
              ApplyWorkloads.OWNER_INDEX_ID,
              KeyRange.ofPrefix(key),
              false,
              10,
              (_, row) -> addToChecksum(row.value()));
        } else {
          addToChecksum(view.getValue(key));
        }
      }
    }
    return checksum;
  }

  private long countAll(List<byte[]> indexKeys) {
    for (byte[] indexKey : indexKeys) {
      try (EngineView view = engine.openView()) {
        checksum += view.countIndex(ApplyWorkloads.OWNER_INDEX_ID, KeyRange.ofPrefix(indexKey));
      }
    }
    return checksum;
  }

  private boolean addToChecksum(byte[] value) {
    checksum = 31 * checksum + (value == null ? 0 : value[0]);
    return true;
  }
}
