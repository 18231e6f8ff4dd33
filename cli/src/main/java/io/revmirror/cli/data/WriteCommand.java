package io.revmirror.cli.data;

import io.revmirror.cli.command.Subcommand;
import io.revmirror.client.CommitResult;
import java.io.IOException;

/** A command that makes one commit and prints its revision and transaction id. */
abstract class WriteCommand extends Subcommand {
  record Result(long revision, String transactionId) {}

  abstract CommitResult<?> commitWrites() throws IOException;

  @Override
  protected final void run() throws IOException {
    CommitResult<?> commit = commitWrites();
    printResult(
        new Result(commit.revision(), commit.transactionId().toString()),
        "saved at revision %d (transaction %s)"
            .formatted(commit.revision(), commit.transactionId()));
  }
}
