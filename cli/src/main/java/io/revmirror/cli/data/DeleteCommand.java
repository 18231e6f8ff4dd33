package io.revmirror.cli.data;

import io.revmirror.client.CommitResult;
import io.revmirror.engine.model.Keys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete one row.")
final class DeleteCommand extends WriteCommand {
  @Parameters(paramLabel = "KEY")
  String key;

  @Override
  CommitResult<?> commitWrites() {
    return commitTransaction(transaction -> transaction.delete(Keys.fromString(key)));
  }
}
