package io.revmirror.cli.data;

import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.View;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A read of a range of keys or index entries. */
abstract class QueryCommand extends ReadCommand {
  record Count(long revision, long count) {}

  @Option(
      names = "--from",
      paramLabel = "BOUND",
      description = "Inclusive lower bound on the key, or on the next index field.")
  @Nullable String lowerBound;

  @Option(names = "--to", paramLabel = "BOUND", description = "Exclusive upper bound.")
  @Nullable String upperBound;

  @Option(names = "--reverse", description = "Use descending order.")
  boolean isReverse;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after N rows.")
  long maxRowCount = Long.MAX_VALUE;

  @Option(names = "--count", description = "Print only the number of rows.")
  boolean isCountOnly;

  @Option(names = "--keys-only", description = "Read and print the keys without their values.")
  boolean isKeysOnly;

  /** Returns the query before bounds, order and limit apply. */
  abstract Query<byte[]> selectRows(View view);

  abstract Object parseBound(View view, String text);

  @Override
  final void readRows(View view, Consumer<Row<byte[]>> action) {
    view.forEach(buildQuery(view), action);
  }

  @Override
  final void printView(View view) throws IOException {
    if (isCountOnly) {
      long count = view.count(buildQuery(view));
      printResult(new Count(view.getRevision(), count), formatSummary(count, view));
    } else if (isKeysOnly) {
      this.<byte[]>printRows(
          view,
          action -> view.forEachRawKey(buildQuery(view), action),
          JsonKey::fromRawKey,
          TerminalText::formatBytes);
    } else {
      super.printView(view);
    }
  }

  private Query<byte[]> buildQuery(View view) {
    Query<byte[]> query = selectRows(view).limit(maxRowCount);
    if (lowerBound != null) {
      query = query.atLeast(parseBound(view, lowerBound));
    }
    if (upperBound != null) {
      query = query.lessThan(parseBound(view, upperBound));
    }
    return isReverse ? query.reverse() : query;
  }
}
