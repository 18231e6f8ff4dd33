package io.revmirror.cli.admin;

import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.UsageException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Names the replacement of a command that older runbooks use during an outage. */
@Command(name = "vouch", hidden = true)
final class VouchCommand extends Subcommand {
  @Unmatched List<String> arguments = new ArrayList<>();

  @Override
  protected void run() {
    throw new UsageException(
        "`vouch` was replaced; preview `revmirror recover %s`, then add --yes"
            .formatted(arguments.isEmpty() ? "[--absent IDS]" : String.join(" ", arguments)));
  }
}
