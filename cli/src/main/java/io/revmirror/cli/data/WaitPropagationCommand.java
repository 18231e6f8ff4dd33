package io.revmirror.cli.data;

import io.revmirror.cli.command.Subcommand;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "wait-propagation",
    description = "Wait until no mirror can begin a read below a revision.")
final class WaitPropagationCommand extends Subcommand {
  @Parameters(paramLabel = "REVISION", description = "The revision that a write printed.")
  long revision;

  @Override
  protected void run() {
    getClient().waitForPropagation(revision);
    printResult(
        Map.of("revision", revision), "no mirror can begin a read below revision " + revision);
  }
}
