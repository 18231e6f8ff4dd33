package io.revmirror.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.CommitResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "patch", description = "Change some members of one row, or create it.")
final class PatchCommand extends WriteCommand {
  @Parameters(index = "0", paramLabel = "KEY")
  String key;

  @Parameters(
      index = "1",
      paramLabel = "JSON",
      description = "A JSON Merge Patch (RFC 7396), in which null removes a member.")
  String mergePatch;

  @Override
  CommitResult<?> commitWrites() {
    return commitTransaction(transaction -> transaction.patch(key.getBytes(UTF_8), mergePatch));
  }
}
