package io.revmirror.bench.heavy;

import io.revmirror.bench.system.Tasks;

/**
 * An expensive but legal request, with the rows that it needs. The small table has index entries of
 * 10,000 rows. The etcd cases need the default etcd port and commit limit.
 */
public enum HeavyCase {
  /** One delete of 100 rows of 150 KB under 16 indexes, after which single puts restore them. */
  WIDE_DELETE(HeavyData.WIDE_ROWS),
  /** The same delete under a count guard that fails. */
  REJECTED_WIDE_DELETE(HeavyData.WIDE_ROWS),
  /** An increment in one shared row of 1 MB. */
  LARGE_INCREMENT(HeavyData.LARGE_COUNTER),
  /** A put that replaces 20,000 indexed array elements. */
  LARGE_ARRAYS(HeavyData.ARRAY_INDEX),
  /** A commit of two random values of 1 MB. */
  LARGE_VALUES(HeavyData.NONE),
  /** A commit that moves 10,000 small rows to another entry. */
  MANY_ROWS(HeavyData.SMALL_ROWS),
  /** A put under 256 count guards and 50,000 absence guards. */
  MANY_GUARDS(HeavyData.SMALL_ROWS),
  /** 64 concurrent puts. */
  SMALL_COMMITS(HeavyData.NONE),
  /** A read-modify-write of one shared row. */
  CONTENDED_COUNTER(HeavyData.NONE),
  /** A new {@code StoreClient} for one increment. */
  SESSIONS(HeavyData.NONE),
  /** 64 concurrent resolutions of a commit. */
  RESOLVES(HeavyData.NONE),
  /** The creation and drop of an index on 10,000 rows. */
  INDEX_BUILDS(HeavyData.SMALL_ROWS),
  /** A transaction that read 50,000 keys. */
  LARGE_READ_SET(HeavyData.SMALL_ROWS),
  /** A transaction that read 20,000 key ranges. */
  MANY_RANGES(HeavyData.SMALL_ROWS),
  /** A transaction that read an entry of 10,000 rows. */
  LARGE_FIND(HeavyData.SMALL_ROWS),
  /** A body of 300 ms that read one of the devices that the fleet writes most. */
  SLOW_BODY(HeavyData.NONE),
  /** A scan of the small table or its index on a node. */
  STORE_SCANS(HeavyData.SMALL_ROWS),
  /** A count of the small table or its index on a node. */
  STORE_COUNTS(HeavyData.SMALL_ROWS),
  /** 64 concurrent fresh reads of the mirror. */
  FRESH_READS(HeavyData.SMALL_ROWS),
  /** A {@code DeleteRange} of the small table, which is rejected as too large. */
  ETCD_DELETE_RANGE(HeavyData.SMALL_ROWS),
  /** A {@code Range} of 100,000 rows. */
  ETCD_RANGE(HeavyData.SMALL_ROWS),
  /** A {@code Range} that sorts the small table by value. */
  ETCD_SORTED_RANGE(HeavyData.SMALL_ROWS),
  /** A {@code Txn} with 4,000 comparisons of 25 rows each. */
  ETCD_COMPARISONS(HeavyData.SMALL_ROWS),
  /** {@link #LARGE_VALUES}, while 2,500 watch streams on one node never read. */
  ETCD_STALLED_WATCHES(HeavyData.NONE);

  final HeavyData data;

  HeavyCase(HeavyData data) {
    this.data = data;
  }

  /** Returns whether this case can run on the data that {@code previous} has left. */
  boolean canReuseData(HeavyCase previous) {
    return data == HeavyData.SMALL_ROWS
        && previous.data == data
        && previous != MANY_ROWS
        && previous != INDEX_BUILDS;
  }

  /** Returns the request that the thread at {@code threadIndex} repeats. */
  Tasks.Task createRequest(HeavyClient client, int threadIndex) {
    WriteRequests writes = new WriteRequests(client, threadIndex);
    ReadRequests reads = new ReadRequests(client, threadIndex);
    EtcdRequests etcd = new EtcdRequests(client);
    return switch (this) {
      case WIDE_DELETE -> writes::deleteAndRewriteWideRows;
      case REJECTED_WIDE_DELETE -> writes::deleteWideRowsUnderFailingGuard;
      case LARGE_INCREMENT -> writes::incrementCounter;
      case LARGE_ARRAYS -> writes::replaceArray;
      case LARGE_VALUES, ETCD_STALLED_WATCHES -> writes::putLargeValues;
      case MANY_ROWS -> writes::moveManyRows;
      case MANY_GUARDS -> writes::putUnderManyGuards;
      case SMALL_COMMITS -> writes::sendSmallCommits;
      case CONTENDED_COUNTER -> writes::readAndWriteCounter;
      case SESSIONS -> writes::incrementInNewSession;
      case RESOLVES -> writes::resolveOwnCommit;
      case INDEX_BUILDS -> writes::createAndDropIndex;
      case LARGE_READ_SET -> reads::commitAfterManyGets;
      case MANY_RANGES -> reads::commitAfterManyRanges;
      case LARGE_FIND -> reads::commitAfterLargeFind;
      case SLOW_BODY -> reads::commitSlowly;
      case STORE_SCANS -> reads::scanStore;
      case STORE_COUNTS -> reads::countInStore;
      case FRESH_READS -> reads::readFresh;
      case ETCD_DELETE_RANGE -> etcd::deleteTooLargeRange;
      case ETCD_RANGE -> etcd::readRange;
      case ETCD_SORTED_RANGE -> etcd::readSortedRange;
      case ETCD_COMPARISONS -> etcd::putAfterManyComparisons;
    };
  }
}
