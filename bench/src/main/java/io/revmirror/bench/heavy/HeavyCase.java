package io.revmirror.bench.heavy;

import io.revmirror.bench.system.Tasks;

/** An expensive but legal request, with the rows that it needs. See docs/benchmarks.md. */
public enum HeavyCase {
  WIDE_DELETE(HeavyData.WIDE_ROWS),
  REJECTED_WIDE_DELETE(HeavyData.WIDE_ROWS),
  LARGE_INCREMENT(HeavyData.LARGE_COUNTER),
  LARGE_ARRAYS(HeavyData.ARRAY_INDEX),
  LARGE_VALUES(HeavyData.NONE),
  MANY_ROWS(HeavyData.SMALL_ROWS),
  MANY_GUARDS(HeavyData.SMALL_ROWS),
  SMALL_COMMITS(HeavyData.NONE),
  CONTENDED_COUNTER(HeavyData.NONE),
  SESSIONS(HeavyData.NONE),
  RESOLVES(HeavyData.NONE),
  INDEX_BUILDS(HeavyData.SMALL_ROWS),
  LARGE_READ_SET(HeavyData.SMALL_ROWS),
  MANY_RANGES(HeavyData.SMALL_ROWS),
  LARGE_FIND(HeavyData.SMALL_ROWS),
  SLOW_BODY(HeavyData.NONE),
  STORE_SCANS(HeavyData.SMALL_ROWS),
  STORE_COUNTS(HeavyData.SMALL_ROWS),
  FRESH_READS(HeavyData.SMALL_ROWS),
  ETCD_DELETE_RANGE(HeavyData.SMALL_ROWS),
  ETCD_RANGE(HeavyData.SMALL_ROWS),
  ETCD_SORTED_RANGE(HeavyData.SMALL_ROWS),
  ETCD_COMPARISONS(HeavyData.SMALL_ROWS),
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
