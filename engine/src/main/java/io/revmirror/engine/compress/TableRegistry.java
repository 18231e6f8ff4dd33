package io.revmirror.engine.compress;

import static io.revmirror.engine.compress.CodedValue.HEADER_BYTES;
import static java.util.Objects.requireNonNull;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.memory.NativeMemory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The symbol tables of one engine by id, and the decoder of its {@link CodedValue}s.
 *
 * <p>A table is kept while it is the current one of a {@link KeyGroup}, or an allocated row version
 * refers to it. A version is freed only when no reader can reach it, so a reader finds the table of
 * each version without a lock, and an id is never reused under it.
 *
 * <p>Any thread may decode and acquire tables. References are counted, and tables dropped, by the
 * engine's writer alone, which therefore cannot lose a table between reading it from a group and
 * counting the new version. No table is dropped during a load.
 */
public final class TableRegistry {
  /** The table id of a value that is not coded. */
  public static final int NO_TABLE = 0;

  public static final int MAX_TABLE_ID = Long.SIZE - 1;

  /** From this many tables on, the old ones with the fewest versions are evicted. */
  private static final int EVICTION_THRESHOLD = 48;

  private static final int EVICTED_TABLE_COUNT = 8;

  /** Decoding with overruns and copying is faster than ending exactly at the last byte. */
  private static final ThreadLocal<byte[]> DECODING_BUFFER = new ThreadLocal<>();

  private final @Nullable SymbolTable[] tables = new SymbolTable[MAX_TABLE_ID + 1];
  private final long[] versionCounts = new long[tables.length];
  private final int[] groupCounts = new int[tables.length];

  /** A bit for each table whose versions are being recoded or awaiting reclamation. */
  private long evictedTables;

  private volatile boolean mayHaveUnusedTables;
  private volatile int tableCount;

  /** Returns the table id of the coded value at {@code address}. */
  public static int getTableId(long address) {
    return (int) NativeMemory.getLittleEndianLong(address) & MAX_TABLE_ID;
  }

  public static int getDecodedLength(long address) {
    return (char) (NativeMemory.getLittleEndianLong(address) >>> Byte.SIZE);
  }

  /** Decodes the value at {@code address}, which the caller keeps from being freed. */
  public byte[] decodeValue(long address) {
    int minBytes = getDecodedLength(address) + SymbolTable.DECODING_PADDING_BYTES;
    byte[] buffer = DECODING_BUFFER.get();
    if (buffer == null || buffer.length < minBytes) {
      buffer = new byte[minBytes + minBytes / 2];
      DECODING_BUFFER.set(buffer);
    }
    return Arrays.copyOf(buffer, decodeValue(address, buffer, 0));
  }

  /**
   * Like {@link #decodeValue(long)}, into {@code target}, which needs {@link
   * SymbolTable#DECODING_PADDING_BYTES} more. Returns the length.
   */
  public int decodeValue(long address, byte[] target, int offset) {
    int length = getDecodedLength(address);
    getTable(getTableId(address)).decodeValue(address + HEADER_BYTES, target, offset, length);
    return length;
  }

  /**
   * Throws {@link MalformedDataException} unless decoding {@code value} stays within its codes. For
   * a load, which keeps the tables from being dropped.
   */
  public void requireDecodable(CodedValue value) {
    boolean hasHeader = value.getLength() >= HEADER_BYTES && value.getTableId() <= MAX_TABLE_ID;
    SymbolTable table = hasHeader ? tables[value.getTableId()] : null;
    if (table == null) {
      throw new MalformedDataException("a coded value refers to no symbol table");
    }
    int end = value.getOffset() + value.getLength();
    int symbolBytes =
        table.countSymbolBytes(value.getBuffer(), value.getOffset() + HEADER_BYTES, end);
    int decodedLength = value.getDecodedLength();
    if (decodedLength < ValueEncoder.MIN_VALUE_BYTES
        || decodedLength > symbolBytes
        || decodedLength <= symbolBytes - Symbol.MAX_BYTES) {
      throw new MalformedDataException(
          "a coded value has decodedLength "
              + decodedLength
              + " and symbols of "
              + symbolBytes
              + " bytes");
    }
  }

  public int getTableCount() {
    return tableCount;
  }

  public void addReferences(int tableId, long versionCount) {
    versionCounts[tableId] += versionCount;
  }

  public void removeReference(int tableId) {
    if (tableId != NO_TABLE && --versionCounts[tableId] == 0) {
      mayHaveUnusedTables = true;
    }
  }

  public void dropUnusedTables() {
    if (mayHaveUnusedTables) {
      dropUnreferencedTables();
    }
  }

  /**
   * Selects tables to evict if there are too many. The caller recodes their present rows.
   *
   * @return a bit for each selected id
   */
  public long beginEviction() {
    return tableCount < EVICTION_THRESHOLD ? 0 : selectEvictedTables();
  }

  /** Makes {@code table} current in one more group. Returns its id, or NO_TABLE if none is free. */
  synchronized int acquireTable(SymbolTable table) {
    int tableId = findTableId(table);
    if (tableId == NO_TABLE) {
      tableId = findTableId(null);
      if (tableId == NO_TABLE) {
        return NO_TABLE;
      }
      tables[tableId] = table;
      tableCount = countTables();
    }
    groupCounts[tableId]++;
    evictedTables &= ~(1L << tableId);
    return tableId;
  }

  /** Undoes {@link #acquireTable}, once the group no longer hands out the table. */
  synchronized void releaseTable(int tableId) {
    groupCounts[tableId]--;
    mayHaveUnusedTables = true;
  }

  synchronized SortedMap<Integer, SymbolTable> copyTablesById() {
    SortedMap<Integer, SymbolTable> tablesById = new TreeMap<>();
    for (int tableId = 1; tableId <= MAX_TABLE_ID; tableId++) {
      if (tables[tableId] != null) {
        tablesById.put(tableId, getTable(tableId));
      }
    }
    return tablesById;
  }

  /** Fills an empty registry. */
  synchronized void restoreTables(SortedMap<Integer, SymbolTable> tablesById) {
    tablesById.forEach((tableId, table) -> tables[tableId] = table);
    tableCount = countTables();
    mayHaveUnusedTables = true;
  }

  private SymbolTable getTable(int tableId) {
    return requireNonNull(tables[tableId]);
  }

  private synchronized void dropUnreferencedTables() {
    mayHaveUnusedTables = false;
    for (int tableId = 1; tableId <= MAX_TABLE_ID; tableId++) {
      if (versionCounts[tableId] == 0 && groupCounts[tableId] == 0) {
        tables[tableId] = null;
        evictedTables &= ~(1L << tableId);
      }
    }
    tableCount = countTables();
  }

  private synchronized long selectEvictedTables() {
    if (tableCount - Long.bitCount(evictedTables) < EVICTION_THRESHOLD) {
      return 0;
    }
    long selectedTables =
        IntStream.rangeClosed(1, MAX_TABLE_ID)
            .filter(id -> tables[id] != null && groupCounts[id] == 0)
            .filter(id -> (evictedTables >>> id & 1) == 0)
            .boxed()
            .sorted(Comparator.comparingLong(id -> versionCounts[id]))
            .limit(EVICTED_TABLE_COUNT)
            .mapToLong(id -> 1L << id)
            .sum();
    evictedTables |= selectedTables;
    return selectedTables;
  }

  private int countTables() {
    return (int) IntStream.rangeClosed(1, MAX_TABLE_ID).filter(id -> tables[id] != null).count();
  }

  @SuppressWarnings("ReferenceEquality")
  private int findTableId(@Nullable SymbolTable table) {
    return IntStream.rangeClosed(1, MAX_TABLE_ID)
        .filter(id -> tables[id] == table)
        .findFirst()
        .orElse(NO_TABLE);
  }
}
