package io.revmirror.cli.admin;

import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.cluster.Member;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "member",
    description = "Add, remove or replace a node.",
    subcommands = {
      MemberCommand.Add.class,
      MemberCommand.Remove.class,
      MemberCommand.Replace.class
    })
final class MemberCommand {
  private static final String UPDATE_CONFIGURATION =
      "update `members` in the configuration of every node, which a restart of all nodes relies on";

  @Command(
      name = "add",
      description =
          "Add a node that runs on an empty data directory, and let it vote once it has caught up.")
  static final class Add extends AdminCommand {
    @Parameters(
        index = "0",
        paramLabel = "ID",
        description = "An id that no node of the cluster has ever had.")
    int nodeId;

    @Parameters(index = "1", paramLabel = "HOST:PORT")
    Endpoint endpoint;

    @Option(
        names = "--learner",
        description = "Keep it as a learner, which a later `member add` promotes.")
    boolean isLearner;

    @Option(
        names = "--replica",
        description = "Add it as a replica, which serves mirrors and reads, and can never vote.")
    boolean isReplica;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 600;

    @Override
    void runWithClient(AdminClient admin) {
      if (isLearner && isReplica) {
        throw new UsageException("--learner and --replica exclude each other");
      }
      Member.Kind kind =
          isReplica ? Member.Kind.REPLICA : isLearner ? Member.Kind.LEARNER : Member.Kind.VOTER;
      if (!isLearner) {
        getErrorOutput()
            .println(
                "waiting for node "
                    + nodeId
                    + " to catch up as a "
                    + (isReplica ? "replica" : "learner"));
      }
      joinWithProgress(
          admin,
          admin.addMember(
              new Member(requireNodeId(nodeId), endpoint, kind), toTimeout(timeoutSeconds)));
      printResult(
          Map.of("added_id", nodeId),
          isReplica
              ? "added node %d as a replica%s".formatted(nodeId, describeUnreachableReplica(admin))
              : "added node %d as a %s; now %s"
                  .formatted(nodeId, isLearner ? "learner" : "voter", UPDATE_CONFIGURATION));
    }

    /** The addition does not wait for a replica that is unreachable. */
    private String describeUnreachableReplica(AdminClient admin) {
      return admin.getStatus().join().nodes().stream()
          .filter(node -> node.id() == nodeId && node.role() == NodeRole.UNREACHABLE)
          .map(node -> ", but it is unreachable: " + node.detail())
          .map(TerminalText::escapeControlCharacters)
          .findFirst()
          .orElse("");
    }
  }

  @Command(name = "remove", description = "Remove a node permanently.")
  static final class Remove extends AdminCommand {
    @Parameters(paramLabel = "ID")
    int nodeId;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 30;

    @Override
    void runWithClient(AdminClient admin) {
      admin.removeMember(requireNodeId(nodeId), toTimeout(timeoutSeconds)).join();
      printResult(
          Map.of("removed_id", nodeId),
          "removed node %d; now stop it and %s".formatted(nodeId, UPDATE_CONFIGURATION));
    }
  }

  @Command(name = "replace", description = "Add a new node as `add` does, then remove the old one.")
  static final class Replace extends AdminCommand {
    record Result(int addedId, int removedId) {}

    @Parameters(index = "0", paramLabel = "OLD_ID")
    int oldNodeId;

    @Parameters(index = "1", paramLabel = "NEW_ID")
    int newNodeId;

    @Parameters(
        index = "2",
        paramLabel = "HOST:PORT",
        description = "The endpoint of the new node.")
    Endpoint endpoint;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 600;

    @Override
    void runWithClient(AdminClient admin) {
      getErrorOutput().println("waiting for node " + newNodeId + " to catch up as a learner");
      joinWithProgress(
          admin,
          admin.replaceMember(
              requireNodeId(oldNodeId),
              new Member(requireNodeId(newNodeId), endpoint, true),
              toTimeout(timeoutSeconds)));
      printResult(
          new Result(newNodeId, oldNodeId),
          "node %d replaced node %d; now stop node %d and %s"
              .formatted(newNodeId, oldNodeId, oldNodeId, UPDATE_CONFIGURATION));
    }
  }
}
