package io.revmirror.cli.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.internal.feed.FeedReader;
import io.revmirror.client.internal.feed.RawCommit;
import io.revmirror.client.internal.sync.ChangeStream;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
  @Nullable String start;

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
                () -> ChangeStream.createContext(environment, selector, null, "watch"),
                options,
                Scope.ALL)) {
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
    if (start == null) {
      return options;
    }
    try {
      return start.contains(":")
          ? options.withStartAfter(FeedPosition.parse(start))
          : options.withStartAfter(Long.parseLong(start.strip()));
    } catch (IllegalArgumentException e) {
      throw new UsageException(
          "--after must be a position (REVISION:EPOCH:CLUSTER_ID) or a revision of at least 1, which is that of an empty store: '"
              + start
              + "'",
          e);
    }
  }

  private void printCommits(FeedReader feed) throws InterruptedException {
    FeedFormat format =
        new FeedFormat(getInvocation().isJson(), showsPreviousRows, showsOrigin, showsCommits);
    long changeCount = 0;
    long printedRevision = 0;
    long progressNanos = System.nanoTime();
    try {
      while (changeCount < maxChangeCount) {
        ShutdownDelay.requireNoSignal();
        RawCommit commit = feed.pollCommit(format.getLength() == 0 ? POLL_TIMEOUT_NANOS : 0);
        if (commit != null) {
          format.appendCommit(commit);
          changeCount += commit.changes().size();
          printedRevision = commit.position().revision();
        } else if (showsProgress
            && feed.getPosition().revision() > printedRevision
            && System.nanoTime() - progressNanos >= 0) {
          format.appendProgress(feed.getPosition());
          printedRevision = feed.getPosition().revision();
          progressNanos = System.nanoTime() + SECONDS.toNanos(1);
        }
        if ((commit == null || format.getLength() >= MAX_UNFLUSHED_CHARS)
            && !tryFlushLines(format)) {
          return;
        }
      }
    } finally {
      var _ = tryFlushLines(format);
    }
  }

  /** Returns false once the reader has closed the output. */
  private boolean tryFlushLines(FeedFormat format) {
    if (format.getLength() == 0) {
      return true;
    }
    getOutput().print(format.takeLines());
    return !getOutput().checkError();
  }
}
