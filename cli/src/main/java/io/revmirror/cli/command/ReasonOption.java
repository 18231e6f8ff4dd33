package io.revmirror.cli.command;

import io.revmirror.client.TransactionOptions;
import picocli.CommandLine.Option;

/** The {@code --reason} option of the commands that write rows. */
public final class ReasonOption {
  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "An actor or reason to record with each commit, of at most 256 bytes.")
  String reason = "";

  public TransactionOptions createOptions() {
    return TransactionOptions.DEFAULT.withReason(reason);
  }
}
