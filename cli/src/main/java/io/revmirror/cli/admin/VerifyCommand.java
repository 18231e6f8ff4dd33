package io.revmirror.cli.admin;

import io.revmirror.cli.command.CommandException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.VerifyReply;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = "Recompute the digest and the indexes on every node, and report differences.")
final class VerifyCommand extends AdminCommand {
  record VerifiedNode(int id, long revision, long rowCount, String digest) {}

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 1800;

  @Override
  void runWithClient(AdminClient admin) {
    List<VerifyReply> replies = admin.verify(toTimeout(timeoutSeconds)).join();
    List<String> problems =
        replies.stream()
            .flatMap(
                reply ->
                    reply.problems().stream()
                        .map(problem -> "node " + reply.nodeId() + ": " + problem))
            .toList();
    if (!problems.isEmpty()) {
      throw new CommandException(ErrorCode.DIGEST_MISMATCH, String.join("; ", problems));
    }
    List<VerifiedNode> nodes =
        replies.stream()
            .map(
                reply ->
                    new VerifiedNode(
                        reply.nodeId(),
                        reply.revision(),
                        reply.rowCount(),
                        HexFormat.of().toHexDigits(reply.digest())))
            .toList();
    printResult(
        Map.of("nodes", nodes),
        nodes.stream()
            .map(
                node ->
                    "node %d is consistent: revision %d, %d rows, digest %s"
                        .formatted(node.id(), node.revision(), node.rowCount(), node.digest()))
            .collect(Collectors.joining("\n")));
  }
}
