package io.revmirror.cli.admin;

import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "identity",
    description = "Revoke or reinstate all certificates with one name.",
    subcommands = {IdentityCommand.RevokeCommand.class, IdentityCommand.ReinstateCommand.class})
final class IdentityCommand {
  record Result(String identity, boolean revoked) {}

  record RevocationResult(String identity, boolean revoked, boolean seen) {}

  private IdentityCommand() {}

  abstract static class ChangeCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The common name in the certificates.")
    String name;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 30;
  }

  @Command(
      name = "revoke",
      description = "Make every node refuse an identity and end its connections.")
  static final class RevokeCommand extends ChangeCommand {
    @Override
    void runWithClient(AdminClient admin) {
      admin.revokeIdentity(name, toTimeout(timeoutSeconds)).join();
      boolean isSeen =
          admin.getStatus().join().nodes().stream()
              .map(DefaultNodeReport::getStatus)
              .anyMatch(status -> status != null && status.seenNames().contains(name));
      String text =
          isSeen
              ? "revoked %s"
              : "UNKNOWN IDENTITY: revoked '%s', but no reachable node has seen it since its start; check the name";
      printResult(
          new RevocationResult(name, true, isSeen),
          text.formatted(TerminalText.escapeControlCharacters(name)));
    }
  }

  @Command(name = "reinstate", description = "Accept the certificates of a revoked identity again.")
  static final class ReinstateCommand extends ChangeCommand {
    @Override
    void runWithClient(AdminClient admin) {
      admin.reinstateIdentity(name, toTimeout(timeoutSeconds)).join();
      printResult(
          new Result(name, false), "reinstated " + TerminalText.escapeControlCharacters(name));
    }
  }
}
