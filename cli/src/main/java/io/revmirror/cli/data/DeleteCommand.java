package io.revmirror.cli.data;

import io.revmirror.cli.command.CommandException;
import io.revmirror.cli.command.ProgressTimer;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.CommitResult;
import io.revmirror.client.DeletionResult;
import io.revmirror.client.Query;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Table;
import io.revmirror.client.UnavailableException;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete one row, or all rows under a prefix.")
final class DeleteCommand extends WriteCommand {
  private static final int SAMPLE_KEY_COUNT = 5;

  record Preview(long revision, long deletedCount, long matchedCount, List<String> firstKeys) {}

  @Parameters(arity = "0..1", paramLabel = "KEY")
  @Nullable String key;

  @Option(names = "--prefix", description = "Select every row whose key starts with this text.")
  @Nullable String prefix;

  @Option(names = "--yes", description = "Delete the rows of --prefix instead of previewing them.")
  boolean isConfirmed;

  @Override
  protected void run() throws IOException {
    if ((key == null) == (prefix == null)) {
      throw new UsageException("delete needs either KEY or --prefix");
    }
    if (prefix == null) {
      super.run();
    } else if (prefix.isEmpty()) {
      throw new UsageException("--prefix must not be empty");
    } else if (isConfirmed) {
      deleteRows(prefix);
    } else {
      printPreview(prefix);
    }
  }

  @Override
  CommitResult<?> commitWrites() {
    return commitTransaction(
        transaction -> transaction.delete(Keys.fromString(Objects.requireNonNull(key))));
  }

  @Override
  void printCommit(CommitResult<?> commit) {
    printDeletingCommit(commit, describeNoMatch("is", Objects.requireNonNull(key)));
  }

  private static String describeNoMatch(String relation, String text) {
    return "NOTHING DELETED: no key %s '%s'"
        .formatted(relation, TerminalText.escapeControlCharacters(text));
  }

  private void printPreview(String keyPrefix) {
    Preview preview = readPreview(keyPrefix);
    printResult(
        preview,
        preview.firstKeys().stream().map(sample -> sample + "\n").collect(Collectors.joining())
            + "%d rows match at revision %d; nothing was deleted; add --yes to delete them"
                .formatted(preview.matchedCount(), preview.revision()));
  }

  private Preview readPreview(String keyPrefix) {
    Query<byte[]> rows = Table.RAW.selectPrefix(keyPrefix);
    return getClient()
        .readFresh(
            view -> {
              List<String> firstKeys =
                  view.find(rows.limit(SAMPLE_KEY_COUNT)).stream()
                      .map(row -> TerminalText.formatBytes(row.rawKey()))
                      .toList();
              return new Preview(view.getRevision(), 0, view.count(rows), firstKeys);
            })
        .value();
  }

  private void deleteRows(String keyPrefix) {
    long matchedCount = readPreview(keyPrefix).matchedCount();
    AtomicLong deletedCount = new AtomicLong();
    ProgressTimer timer = new ProgressTimer();
    Consumer<DeletionResult> progressListener =
        progress -> {
          deletedCount.set(progress.deletedCount());
          if (Thread.currentThread().isInterrupted()) {
            throw new UnavailableException(ErrorCode.CLOSED, "the deletion was interrupted");
          }
          if (timer.isReportDue()) {
            getErrorOutput().println(deletedCount + " of " + matchedCount + " rows deleted");
          }
        };
    ShutdownDelay.beginDelay(getErrorOutput());
    try {
      DeletionResult result =
          getClient()
              .deletePrefix(reason.createOptions(), Keys.fromString(keyPrefix), progressListener);
      printResult(
          result,
          result.deletedCount() == 0
              ? describeNoMatch("starts with", keyPrefix) + " at revision " + result.revision()
              : "deleted %d rows by revision %d"
                  .formatted(result.deletedCount(), result.revision()));
    } catch (RevmirrorException e) {
      throw new CommandException(
          e.getCode(),
          e.getMessage() + " (" + deletedCount + " rows deleted; repeat the command to continue)");
    }
  }
}
