package io.revmirror.cli.data;

import io.revmirror.cli.command.Subcommand;
import io.revmirror.client.CommitOutcome;
import io.revmirror.engine.model.TransactionId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "resolve",
    description = "Settle whether a transaction committed. The answer is final.")
final class ResolveCommand extends Subcommand {
  @Parameters(paramLabel = "TRANSACTION_ID")
  String transactionId;

  @Override
  protected void run() {
    TransactionId parsedId = TransactionId.parse(transactionId);
    CommitOutcome outcome = getClient().resolveCommit(parsedId);
    printResult(
        outcome,
        outcome.committed() ? "committed at revision " + outcome.revision() : "not committed");
  }
}
