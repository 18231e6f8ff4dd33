package io.revmirror.cli.data;

import io.revmirror.cli.command.ReasonOption;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.command.Subcommand;
import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Transaction;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that makes one commit and prints its revision and transaction id. */
abstract class WriteCommand extends Subcommand {
  record Result(long revision, String transactionId) {}

  /** {@code deletedCount} is null if the leader's reply was lost. */
  record DeletingResult(long revision, String transactionId, @Nullable Integer deletedCount) {}

  @Mixin ReasonOption reason;

  abstract CommitResult<?> commitWrites() throws IOException;

  @Override
  protected void run() throws IOException {
    printCommit(commitWrites());
  }

  void printCommit(CommitResult<?> commit) {
    printResult(
        new Result(commit.revision(), commit.transactionId().toString()),
        "saved at revision %d (transaction %s)"
            .formatted(commit.revision(), commit.transactionId()));
  }

  /** Prints {@code commit} with its count of deleted rows, or {@code zeroCountText} for none. */
  final void printDeletingCommit(CommitResult<?> commit, String zeroCountText) {
    Integer count = commit.deletedCount().stream().boxed().findAny().orElse(null);
    String text =
        switch (count) {
          case null -> "saved, with an unknown count of deleted rows,";
          case 0 -> zeroCountText;
          default -> "deleted " + count + (count == 1 ? " row" : " rows");
        };
    printResult(
        new DeletingResult(commit.revision(), commit.transactionId().toString(), count),
        "%s at revision %d (transaction %s)"
            .formatted(text, commit.revision(), commit.transactionId()));
  }

  /** Commits {@code writes} so that no signal leaves a request that overwrites a later write. */
  final CommitResult<?> commitTransaction(Consumer<Transaction> writes) {
    Client client = getClient();
    ShutdownDelay.beginDelay(getErrorOutput());
    // A shell's writes need no view, like an application's: its mirror may be loading or stale.
    return client.write(
        reason.createOptions(),
        getInvocation().isInShell() ? writes : writes.andThen(Transaction::validateWrittenKeys));
  }
}
