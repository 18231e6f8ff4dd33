package io.revmirror.bench.reads;

import io.revmirror.bench.reads.Queries.KeyQuery;
import io.revmirror.bench.reads.Queries.OwnerQuery;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects a target's operations. Each runs one of the {@link Queries} and checks the answer. */
final class Operations {
  static final int LOOKUP_LIMIT = 10;
  static final String POINT_READ = "get_uniform";
  static final String LOOKUP = "find_10";

  private static final int MULTI_GET_KEY_COUNT = 16;
  private static final int GETS_PER_CHECK = 3;
  private static final int OWNER_OFFSET = "{\"owner\":\"".length();

  /**
   * One timed operation.
   *
   * @param isMultiThreaded whether it is also timed on several threads
   * @param action takes a query's index and returns whether the answer was right
   */
  record Operation(String name, boolean isMultiThreaded, IntPredicate action) {}

  /** Returns the value of a key, or null. */
  interface PointReader {
    byte @Nullable [] getValue(byte[] key);
  }

  private final Queries queries;
  private final List<Operation> operations = new ArrayList<>();

  Operations(Queries queries) {
    this.queries = queries;
  }

  List<Operation> toList() {
    return List.copyOf(operations);
  }

  void addPointReads(PointReader reader) {
    Predicate<KeyQuery> action =
        query -> Queries.hashBytes(reader.getValue(query.key())) == query.valueHash();
    addOperation(POINT_READ, true, queries.uniformKeys(), action);
    addOperation("get_zipf", false, queries.zipfKeys(), action);
    addKeyOperation("get_absent", query -> reader.getValue(Keys.getSuccessor(query.key())) == null);
  }

  /** Adds the lookup of up to {@link #LOOKUP_LIMIT} rows, checking their count and their owners. */
  <T> void addLookup(Function<String, Iterable<T>> findRows, Function<T, byte[]> getValue) {
    addOperation(
        LOOKUP,
        true,
        queries.owners(),
        query -> checkLookup(query, findRows.apply(query.ownerName()).iterator(), getValue));
  }

  void addKeyOperation(String name, Predicate<KeyQuery> action) {
    addOperation(name, false, queries.uniformKeys(), action);
  }

  /** Adds the read of {@link #MULTI_GET_KEY_COUNT} uniformly distributed keys in one call. */
  void addMultiGet(Function<List<byte[]>, List<Optional<byte[]>>> getValues) {
    operations.add(new Operation("get_all_16", false, index -> checkMultiGet(index, getValues)));
  }

  void addTypedOperation(String name, Predicate<Queries.TypedQuery> action) {
    addOperation(name, false, queries.typedKeys(), action);
  }

  /** Adds an operation on three unrelated rows and one owner. */
  void addPermissionCheck(String name, BiPredicate<List<Queries.TypedQuery>, OwnerQuery> action) {
    List<Queries.TypedQuery> keys = Arrays.asList(queries.typedKeys());
    operations.add(
        new Operation(
            name,
            true,
            index -> {
              int firstIndex = index * GETS_PER_CHECK % (Queries.QUERY_COUNT - GETS_PER_CHECK);
              return action.test(
                  keys.subList(firstIndex, firstIndex + GETS_PER_CHECK), queries.owners()[index]);
            }));
  }

  void addOwnerOperation(String name, Predicate<OwnerQuery> action) {
    addOperation(name, false, queries.owners(), action);
  }

  private <Q> void addOperation(
      String name, boolean isMultiThreaded, Q[] inputs, Predicate<Q> action) {
    operations.add(new Operation(name, isMultiThreaded, index -> action.test(inputs[index])));
  }

  private boolean checkMultiGet(
      int index, Function<List<byte[]>, List<Optional<byte[]>>> getValues) {
    int firstIndex = index * MULTI_GET_KEY_COUNT % Queries.QUERY_COUNT;
    byte[][] keys = new byte[MULTI_GET_KEY_COUNT][];
    Arrays.setAll(keys, offset -> queries.uniformKeys()[firstIndex + offset].key());
    List<Optional<byte[]>> values = getValues.apply(List.of(keys));
    boolean isCorrect = values.size() == keys.length;
    for (int offset = 0; isCorrect && offset < keys.length; offset++) {
      long expectedHash = queries.uniformKeys()[firstIndex + offset].valueHash();
      isCorrect = Queries.hashBytes(values.get(offset).orElse(null)) == expectedHash;
    }
    return isCorrect;
  }

  static <T> boolean checkLookup(OwnerQuery query, Iterator<T> rows, Function<T, byte[]> getValue) {
    byte[] owner = Keys.fromString(query.ownerName());
    int rowCount = 0;
    for (; rowCount < LOOKUP_LIMIT && rows.hasNext(); rowCount++) {
      byte[] value = getValue.apply(rows.next());
      if (!Arrays.equals(
          value, OWNER_OFFSET, OWNER_OFFSET + owner.length, owner, 0, owner.length)) {
        return false;
      }
    }
    return rowCount == Math.min(LOOKUP_LIMIT, query.memberCount());
  }
}
