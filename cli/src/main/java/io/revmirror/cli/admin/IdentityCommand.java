package io.revmirror.cli.admin;

import io.revmirror.cli.command.TerminalText;
import io.revmirror.client.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "identity",
    description = "Revoke or reinstate all certificates with one name.",
    subcommands = {IdentityCommand.RevokeCommand.class, IdentityCommand.ReinstateCommand.class})
final class IdentityCommand {
  record Result(String identity, boolean revoked) {}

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
      printResult(new Result(name, true), "revoked " + TerminalText.escapeControlCharacters(name));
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
