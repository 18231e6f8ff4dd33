package io.revmirror.cli.data;

import static java.util.stream.Collectors.joining;

import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.Mirror;
import io.revmirror.client.Row;
import io.revmirror.client.StaleReadResult;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Read one row.")
final class GetCommand extends ReadCommand {
  @Parameters(paramLabel = "KEY")
  String key;

  @Option(
      names = "--max-staleness",
      paramLabel = "SECONDS",
      description =
          "In `shell --mirror`, accept a copy of this age instead of 2 s, as in an outage.")
  @Nullable Double maxStalenessSeconds;

  record StaleResult(long revision, long stalenessMs, List<JsonRow> rows) {}

  @Override
  protected void run() throws IOException {
    if (maxStalenessSeconds == null) {
      super.run();
    } else {
      printStaleRow(maxStalenessSeconds);
    }
  }

  private void printStaleRow(double maxAgeSeconds) {
    if (!(maxAgeSeconds > 0)) {
      throw new UsageException("--max-staleness must be positive, but is " + maxAgeSeconds);
    }
    if (isFresh || minRevision > 0) {
      throw new UsageException("--max-staleness excludes --fresh and --at-least");
    }
    if (!(getClient() instanceof Mirror mirror)) {
      throw new UsageException("--max-staleness needs a copy, so use it in `shell --mirror`");
    }
    ShutdownDelay.markReadOnly();
    StaleReadResult<List<Row<byte[]>>> result =
        mirror.readStale(
            Duration.ofNanos((long) Math.ceil(maxAgeSeconds * 1e9)),
            view -> view.getRow(Table.RAW, key).stream().toList());
    long stalenessMillis = Math.ceilDiv(result.staleness().toNanos(), 1_000_000);
    List<Row<byte[]>> rows = result.value();
    printResult(
        new StaleResult(
            result.revision(), stalenessMillis, rows.stream().map(JsonRow::fromRow).toList()),
        rows.stream().map(row -> formatRow(row) + "\n").collect(joining())
            + "(%s at revision %d, at most %d ms stale)"
                .formatted(
                    rows.isEmpty() ? "0 rows" : "1 row", result.revision(), stalenessMillis));
  }

  @Override
  void readRows(View view, Consumer<Row<byte[]>> action) {
    view.getRow(Table.RAW, key).ifPresent(action);
  }
}
