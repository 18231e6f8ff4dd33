package io.revmirror.cli.transfer;

import io.revmirror.cli.data.JsonKey;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.internal.feed.FeedReader;
import org.jspecify.annotations.Nullable;
import java.util.Optional;
import java.nio.file.Path;
import io.revmirror.client.internal.feed.RawChange;
import io.revmirror.client.internal.feed.RawCommit;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.command.UsageException;
import io.revmirror.cli.data.JsonRow;
import io.revmirror.cli.data.OriginFormat;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.client.internal.sync.StreamListener;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "watch", description = "Print each change to the keys that start with a prefix.")
final class WatchCommand extends Subcommand {
  private static final long POLL_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_UNFLUSHED_CHARS = 32 << 10;

  @Parameters(
      paramLabel = "PREFIX",
      arity = "0..1",
      description = "Default: all keys, or those of --keyspace.")
  String prefix = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop after the commit that has change N.")
  long maxChangeCount = Long.MAX_VALUE;

  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description =
          "Start after this position of an earlier watch, or after this revision. Default: the current one.")
  String start = "0";

  @Option(names = "--previous", description = "Also print the row that each change replaced.")
  boolean showsPreviousRows;

  @Option(
      names = "--backup",
      paramLabel = "DIR",
      description = "Read what the nodes no longer retain from this continuous backup.")
  @Nullable Path backupDirectory;

  @Option(
      names = "--progress",
      description =
          "Print the position once a second while only other keys change, so that it can be stored.")
  boolean showsProgress;

  @Option(
      names = "--origin",
      description =
          "Start each line with the commit's time, identity and reason. --json always has them.")
  boolean showsOrigin;

  @Option(
      names = "--commits",
      description =
          "Print a line with the position after each commit's last change. --json always marks that change.")
  boolean showsCommits;

  @Option(
      names = "--keyspace",
      paramLabel = "PREFIX",
      description =
          "Receive only this keyspace, as a certificate with key prefixes must. Repeat it for several.")
  List<String> keyspaces = new ArrayList<>();

  /** Whole commits that are not printed yet. */
  private final StringBuilder lines = new StringBuilder();

  private long changeCount;

  @Override
  protected void run() {
    ShutdownDelay.markReadOnly();
    if (maxChangeCount < 1) {
      throw new UsageException("--limit must be positive: " + maxChangeCount);
    }
    FeedOptions options = createOptions();
    ClusterSelector selector =
        new ClusterSelector(getInvocation().getEndpoints(), getInvocation().getExpectedClusterId());
    try (Environment environment = SystemEnvironment.create(getInvocation().getTlsConfig());
        FeedReader feed =
            new FeedReader(
                () -> ChangeStream.createContext(environment, selector, null, "watch"), options, Scope.ALL)) {
      getErrorOutput().println("watching after revision " + feed.getPosition().revision());
      printCommits(feed);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CommandException(ErrorCode.CLOSED, "the command was interrupted");
    }
  }

  private FeedOptions createOptions() {
    FeedOptions options =
        FeedOptions.DEFAULT
            .withKeyPrefix(prefix)
            .withKeyspaces(keyspaces.toArray(String[]::new))
            .withPreviousRows(showsPreviousRows)
            .withBackupDirectory(backupDirectory);
    try {
      if (start.contains(":")) {
        return options.withStartAfter(FeedPosition.parse(start));
      }
      long revision = Long.parseLong(start.strip());
      return revision == 0 ? options : options.withStartAfter(revision);
    } catch (IllegalArgumentException e) {
      throw new UsageException(
          "--after must be a position (REVISION:EPOCH:CLUSTER_ID) or a revision that is not negative: '" + start + "'", e);
    }
  }

  private void printCommits(FeedReader feed) throws InterruptedException {
    long printedRevision = 0;
    long progressNanos = System.nanoTime();
    try {
      while (changeCount < maxChangeCount) {
        ShutdownDelay.requireNoSignal();
        RawCommit commit = feed.pollCommit(lines.isEmpty() ? POLL_TIMEOUT_NANOS : 0);
        if (commit != null) {
          appendCommit(commit);
          printedRevision = commit.position().revision();
        } else if (showsProgress
            && feed.getPosition().revision() > printedRevision
            && System.nanoTime() - progressNanos >= 0) {
          appendProgress(feed.getPosition());
          printedRevision = feed.getPosition().revision();
          progressNanos = System.nanoTime() + SECONDS.toNanos(1);
        }
        if ((commit == null || lines.length() >= MAX_UNFLUSHED_CHARS) && !tryFlushLines()) {
          return;
        }
      }
    } finally {
      var _ = tryFlushLines();
    }
  }

  /** Returns false once the reader has closed the output. */
  private boolean tryFlushLines() {
    if (lines.isEmpty()) {
      return true;
    }
    getOutput().print(lines);
    lines.setLength(0);
    return !getOutput().checkError();
  }

  private void appendCommit(RawCommit commit) {
    changeCount += commit.changes().size();
    if (getInvocation().isJson()) {
      appendJson(commit);
      return;
    }
    String columns =
        (showsOrigin ? OriginFormat.formatColumns(commit.origin()) + "\t" : "") + commit.position().revision();
    for (RawChange change : commit.changes()) {
      StoredRow previousRow = change.getPreviousRow();
      if (previousRow != null) {
        appendText(columns, "previous", change.getKey(), previousRow);
      }
      appendText(columns, change.getRow() == null ? "delete" : "put", change.getKey(), change.getRow());
    }
    if (showsCommits) {
      lines.append(columns).append("\tcommit\t").append(commit.position()).append('\n');
    }
  }

  private void appendText(String columns, String operation, byte[] key, @Nullable StoredRow row) {
    lines.append(columns).append('\t').append(operation).append('\t').append(TerminalText.formatBytes(key));
    if (row != null) {
      lines.append('\t').append(TerminalText.formatBytes(row.value()));
    }
    lines.append('\n');
  }

  private void appendJson(RawCommit commit) {
    ObjectNode origin = OriginFormat.addMembers(Json.MAPPER.createObjectNode(), commit.origin());
    int remainingCount = commit.changes().size();
    for (RawChange change : commit.changes()) {
      StoredRow row = change.getRow();
      ObjectNode line = createLine(commit.position(), row == null ? "delete" : "put");
      line.setAll(
          row == null
              ? Json.MAPPER.<ObjectNode>valueToTree(JsonKey.fromRawKey(change.getKey()))
              : createRowJson(row));
      if (showsPreviousRows) {
        StoredRow previousRow = change.getPreviousRow();
        line.set("previous", previousRow == null ? null : createRowJson(previousRow).remove(List.of("key", "key_base64")));
      }
      line.setAll(origin);
      if (--remainingCount == 0) {
        line.put("position", commit.position().toString()).put("last_in_commit", true);
      }
      lines.append(line).append('\n');
    }
  }

  private void appendProgress(FeedPosition position) {
    if (getInvocation().isJson()) {
      lines.append(createLine(position, "progress").put("position", position.toString()));
    } else {
      lines.append(showsOrigin ? OriginFormat.formatColumns(Optional.empty()) + "\t" : "");
      lines.append(position.revision()).append("\tprogress\t").append(position);
    }
    lines.append('\n');
  }

  private static ObjectNode createLine(FeedPosition position, String operation) {
    return Json.MAPPER.createObjectNode().put("revision", position.revision()).put("op", operation);
  }

  private static ObjectNode createRowJson(StoredRow row) {
    return Json.MAPPER.valueToTree(
        JsonRow.fromRow(
            new Row<>(Table.RAW, row.key(), row.value(), row.createRevision(), row.modRevision(), row.version())));
  }
}
